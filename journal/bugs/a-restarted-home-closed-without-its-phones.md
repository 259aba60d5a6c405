# A restarted home closed its round without its phones

**Found by** a model that recorded requests while it killed servers, just after [the quick fence](../a-kills-recovery.md) was merged. No release had it in this form.

**How it showed.** A model's only home had an upload's last byte, was killed, and was started again at once. The round reached its goal, and was sealed 2.3 to 2.8 s after the fence, where the promise is 10 s. The phone sent again after 7 s, and heard `stale`. That happened in three runs of three, and in none of seven where the server stayed down. No receipt was lost.

**Cause.** Only the leader's own memory of a fenced member held the seal. The standby now fences a dead process within 0.1 s, so the new process never saw its old life, and it then took the lead. The standby said in its beats that it awaited those phones, but that only let them in.

**Fix.** The leader waits while another member that has flushed says so in its beats. Each member's word ends by its own timer, and the close's deadline bounds the whole.

The first try took any member's word, flushed or not. It passed the finder's script, but on full disks a member's own lost bodies then held the close to its last second, and two tests of those failed.

**Test.** The last of `tests/simulation/test_lost_server.py`.

**Cost.** A close that has waited for such phones may end one beat later.
