# A URL was taken for a folder

Found by a model that tried a first deployment.

`layerfold backup s3://bucket/lf` wrote the backup, with the cluster's secret keys, to a local folder named `s3:`, and `status` then showed a fresh backup. In a scheduled container that backup would have vanished. `export`, `certs`, `keys generate`, `data_dir`, `scratch_dir` and a phone's `cache_dir` did the same.

To the system such a URL is a good relative path. `support/paths.py` now refuses a path whose first part ends in a colon, and scp's `user@host:path`. It is applied in two places and not in each command: to every `Path` that any command is given, and to every setting whose name says that it is a path. The check of settings comes before a relative path is joined to its file's folder, which would hide the scheme.

Scanning the arguments for `://` would have been shorter, but `--storage`, `--server` and `nodes add` take real URLs, and each new such option would have needed an exception.

Test: `tests/operator/test_urls_as_paths.py`.

**Cost.** It was not recorded.
