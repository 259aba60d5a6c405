# Late phones' scores are left out of a masked comparison (open)

**Found by** a model recording requests under faults, once in five storms.

**How it showed.** Two makers' points had 27 of 29 and 25 of 28 scores. Every update was applied.

**Cause.** Two fixes meet. A round that waits only for late comparisons [gives no more of them](a-comparisons-wait-began-again-with-each-leader.md), but it still invites phones. Under masks those few send another kind of report, which [gets no bucket](a-masked-comparison-left-scores-out.md) if under ten send it.

**Fix.** None was tried. The likely one is that such a round invites nobody.

**Test.** None yet.
