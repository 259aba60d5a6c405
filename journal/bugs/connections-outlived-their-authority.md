# Connections outlived the authority that let them in

- **Found by** a model testing upgrades and changes of keys in 0.7.0.
- **How it showed.** `keys replace-all` on an SQLite ledger wrote the new keys two seconds after the node had loaded the new authority. A connection that the leaked certificate had opened before read their private halves. By reading, with etcd such a connection still reached the blobs, the aggregators' peer port and the key holders.
- **Cause.** A certificate is checked only at the handshake. `tls.Following` gave new connections the new files, and left the old connections alone. Only etcd was restarted.
- **Fix.** `Following` knows every connection that was made with it, in either direction. When it loads other authorities it ends them, under the lock that a new connection needs. So a node that answers the operator under the new authority has already shut the old one out. Nodes and aggregators also look at their files when no connection is made. A holder refuses the next request on an old connection and closes it, and an aggregator drops its connections to holders. The phones' port ends its connections at its next tick, if `tls.ca` is set.
- **Why by descriptor.** A connection passes between threads, native lanes and the loop, so no one object lives as long as it. A descriptor's number may be used again, so the socket's inode is compared on a copy of the descriptor.
- **Weighed and not built.** Restarting the listeners would have left tunnels and outgoing connections. Having the command wait for each node's restart would have left `certs --new-authority` open.
- **Test.** `tests/trust/test_old_connections.py`.
- **Cost.** One `fstat` for each connection between servers, and a look at three files every two seconds. Requests under way when the authority changes fail, and are sent again. A renewal under the same authority ends nothing.
