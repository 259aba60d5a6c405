# `kit` published a kit that the library refused

**Found by.** A model trying other projects' bug reports.

**How it showed.** A tiny Mamba at a window of 40 got a kit of 80 MB, and every turn was `UNUSABLE`: a graph may have 64 MiB.

**Cause.** Two. The check ran the kit with none of the library's limits. And the gradient of each step of a recurrence starts from zeros as large as the whole window, which the exporter stored once for each step.

**Fix.** Equal constants are stored once, which takes that Mamba's largest graph to 1.2 MB. `kit/limits.py` refuses what passes a size of the library, and the check runs in an arena of 1 GiB, with the library's options.

**Test.** The last four in `tests/phone/test_kit.py`. One reads the limits from the library's source.

**Cost.** A model that needs over 1 GiB for one graph now fails in `kit`, and not on each phone.
