# Chance gave one node too much of a version's copying

**Found by.** A model that ran `tests/storage/test_spread.py` on other seeds.

**How it showed.** On 6 of 24 seeds, a node of 15 or 55 made up to 54 copies of a version's 24 layers. The test allows 48.

**Cause.** The first nodes of each batch's relay send most, and each batch drew its order afresh. Nothing kept a node from being drawn early many times.

**Fix.** The writer keeps a fading sum of how much copying each node's places have implied, and the least go first. Chance only breaks ties.

| The most copies by one node, on 60 seeds | Before: median, worst | After, on every seed |
|---|---|---|
| 4 nodes | 27, 42 | 21 |
| 5 nodes | 27, 39 | 22 |
| 15 nodes | 36, 50 | 29 |
| 55 nodes | Not measured. The test saw 54. | 32 |

**Test.** `test_the_nodes_share_the_copying_with_the_worst_of_luck`. The test that failed is unchanged.

**Cost.** None known. The effect on a close's time was not measured.

**A try that failed.** Letting those lead that had not led for longest still gave one of 55 nodes 50 copies, on 1 of 25 seeds. A node passed through every busy place on its way to the front.
