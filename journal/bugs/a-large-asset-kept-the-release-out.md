# A large file beside the model kept the release's layers out

**Found by.** A model testing the phones.

**How it showed.** A small model had a 70 MB file from `init --file`. A phone that held one layer of the release asked for the others, and an idle server said `overloaded` for as long as anyone fetched that file.

**Cause.** The cache of files counted such files as use, and left them out of its budget. It also knew the release, the trial and compared versions only as bundles, so their layers passed for an older version's.

**Fix.** The budget has room for those files. When room is short the cache reads the bundled manifests, and treats their files as current. Older versions always have 64 MiB, however much is current.

**Test.** `tests/simulation/test_file_cache.py`.

**Cost.** An aggregator may hold up to 64 MiB and one file more when current files fill the budget.
