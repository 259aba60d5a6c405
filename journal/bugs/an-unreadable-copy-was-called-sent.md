# An unreadable copy was called sent

**Found by** a model that tried public reports of other backup tools. Another showed it with rclone.

**How it showed.** Over HTTPS a store kept boto3's chunked framing in every object, or refused it. With `files` behind a link, only indexes were sent. Both exited with 0.

**Cause.** Nothing compared what an index needs with what the store lists. boto3 adds a checksum in a trailer by default, and `os.walk` follows no links.

**Fix.** The store is listed again after the files, and an index is sent only if all that it needs is there at the right size. Uploads carry `Content-MD5` in place of the trailer, since buckets with locks demand some checksum. Links are followed.

**Test.** The tests of HTTPS (SeaweedFS and rclone), of framing and of links in `tests/operator/test_backup_offsite.py`. No cloud store was tried.

**Cost.** Up to three more listings, one MD5 of each upload, and a read of every index. None was timed.
