# Three kinds of proxy stopped a transfer

**Found by.** Two models testing the clients, the last two kinds by reading.

**How it showed.** A store that keeps files gzipped failed every download that was cut once. A proxy that answers `Expect` with 417 stopped every upload. An address with a path lost it for an invitation's files.

**Cause.** The store counts `Range` in compressed bytes, and the client asked from its count of plain ones. 417 was taken for a malformed request. The server's `files_url` starts with a slash.

**Fix.** An encoded answer to a `Range` makes the file start again. After a 417 the client leaves `Expect` out. The server's own `files_url` is taken as relative to the address.

**Test.** One test of each in `tests/client/test_transfers.py`.

**Cost.** A gzipped file must come in one piece.
