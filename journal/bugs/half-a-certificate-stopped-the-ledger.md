# Half a certificate stopped the ledger

- **Found by** a model testing keys and certificates, 3 times of 3 for each file.
- **How it showed.** A failed copy left half of `ca.crt` on the storage hosts, and every node stopped its etcd. With half of `cluster.crt`, etcd failed every
  new handshake.
- **Cause.** etcd was given the live paths, and reads them at each handshake. The node took any other bytes in `ca.crt` for a new authority.
- **Fix.** etcd gets copies, which follow the files only when those load and are in date. The copies are files in memory, since the key opens everything
  and does not belong on the data disk. Off Linux, etcd still reads the originals, and a new authority needs a restart.
- **Test.** `test_half_of_a_file_stops_no_member`, in `tests/storage/test_etcd.py`.
- **Cost.** etcd sees a renewed certificate up to 4 s later.
