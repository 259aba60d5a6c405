# Cut uploads took every descriptor

**Found by.** A model stressing the servers.

**How it showed.** With a limit of 1,024 open files and 1,100 cut uploads, an idle and ready aggregator answered almost nobody.

**Cause.** Up to 2,000 files of cut uploads were kept, whatever the limit.

**Fix.** Files of open and cut uploads together get two fifths of the limit, and the oldest cut one makes room. An upload that is ended because its round closed keeps no file.

**Test.** `tests/aggregator/test_scratch.py`: `test_cut_uploads_keep_no_more_files_than_allowed_and_late_ones_none`.

**Cost.** None. Under the usual limit, more than 2,000 starts can now be kept.
