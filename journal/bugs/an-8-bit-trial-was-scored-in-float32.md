# An 8-bit trial was scored in float32

**Found by.** A model testing shipping.

**How it showed.** With one outsized weight in each row, `compare trial` called an 8-bit trial better, and `promote` did not ask. The loss of what phones got went from 3.094 to 4.000.

**Cause.** A comparison kept only the numbers of `trial` and `release`, and had one precision for both.

**Fix.** The server gives each side the precision that it is shipped in. Where they differ, phones are asked for `int8`, and the other side's manifest is stored again without its 8-bit files. Phones already take the average where those are missing. `promote` asks unless the pair was scored as it ships.

**Other ways.** A precision for each side in the invitation is plainer. But apps of 0.5.0 would ignore it, and their scores could not be told from the right ones, least of all under masks. It was not built.

**Cost.** One more manifest for such a round.

**Test.** `test_phones_score_the_trial_and_the_release_as_each_is_shipped`, in `tests/operator/test_verdicts.py`.
