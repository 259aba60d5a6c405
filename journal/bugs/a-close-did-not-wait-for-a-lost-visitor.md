# A close did not wait for a body that had reached a lost visitor

**Found by** a model recording requests under faults. No release had it.

**How it showed.** A whole body reached an aggregator that the model did not live on, 0.3 s before the round's last phone. That aggregator was frozen, or cut off from the others. The round closed, and the phone was told `stale`. Release 0.6.0 counted the update in all three such cases, as [the manual promises](../../docs/guarantees.md#what-a-close-waits-for).

**Cause.** A close asks every visitor to hand its bodies over. If one did not answer, the close waited only if that visitor had passed an upload on before. We had added that condition to keep closes short after a death. But it is false for a visitor's first upload, and for every upload on a new home. Silence was taken for absence.

**Fix.** Any visitor that is lost or does not answer now holds the close as a lost member does: for 2 × `flush_s`, and only while an invited phone is uncounted. The wait is in the beat, so every server takes the body again.
A visitor that has been cut off from all of a model's homes for 5 s joins the model before any phone comes. The close then waits for it as for any member.

**Test.** Two in `tests/aggregator/test_placement.py`. The finder's three scripts failed before the fix, and passed after it.

**Cost.** A close that begins within 10 s of any server's death waits, even if its model never lived there. That is what 0.6.0 did.
