# A test took a joining node for a ready one

- **Found by** `make test` on two cores, once.
- **How it showed.** The case `a_closed_peer_port`, in `tests/operator/test_stalls.py`, found a node unready where it expects it to be ready.
- **Cause.** The test, and not the product. It waited for "it cannot call the etcd peer port", and then asked `/readyz` once. A node also says those words while it joins, when it is rightly not ready.
  That usually lasts a fraction of a second. With the node's first comparison held back for 5 s, the old test failed and the new one passed.
- **Fix.** It waits for "ready, but it cannot call", which only a ready node says. It still asks `/readyz` once.
- **Cost.** None.
