# A kill's recovery, step by step

With 32 models and 40 ms between sites, the slowest 1% of the uploads that were open when an aggregator was killed waited 15 s. The target was 5. Nobody had traced where the time went.

## Where the time went

A phone of a killed home, beside a dark site. Times are seconds from the kill.

| From | To | Step |
|---|---|---|
| -1.8 | 0 | Its last byte has gone, and it waits for the commit. |
| 0.1 | 2.9 | Every server has lost its line to the dead one, and waits out `fence_after_s` all the same. |
| 0.9 | 3.6 | The standby joins. Its check of the storage nodes waits 2 s for the dark one. |
| 3.6 | 5.5 | It fences the home at its own next poll after the first model's next poll. |
| 4.2 | 14.4 | The standby has said "joining", so the phone tries other addresses. Two are dark, at 4 s each. |
| 15.4 | 19.9 | Its claim meets the dead one's, and takes three calls in place of one. |
