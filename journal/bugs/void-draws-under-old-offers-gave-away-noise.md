# Void draws under old offers gave away today's noise

**Found by** a model testing masked rounds and budgets.

**How it showed.** An operator had five holders' disks, discarded 400 days before. After a private round it asked the maker's holder for the next place's noise under terms with the old offers, read that with the old keys, and had the holders vote it void.
Each new draw took the same one back again. After 200, 0.10 of the published round's noise was left, where the account allows for no less than 0.70.

**Cause.** [A void draw frees the one before it](../holders-noise.md#a-round-that-opens-nothing), since nobody can open it without a plan. The holder checked that the offers were signed by the holders, and not that their keys were still secret.

**Fix.** A void draw frees the last one only if both of these hold:

- No offer goes back to a box key that its holder had replaced by the time of an earlier round on that chain. The chain remembers each holder's newest offer, so a round in between cannot lower the bar.
- The votes would pass without those of restarted holders. A discarded disk means a restart.

**Not chosen.** The phones' rule on dates rests on the holder's clock, and lets in keys that were replaced up to a week ago. A limit on how often a draw is freed still gives away more than the account pays for, and leaves noise behind after a few empty rounds.

**Test.** `test_a_void_draw_under_an_earlier_box_key_frees_nothing` and the test after it, in `tests/privacy/test_holders_noise.py`.

**Cost.** If three of nine holders restart during a round that opens nothing, one draw of each other maker stays in the weights.
