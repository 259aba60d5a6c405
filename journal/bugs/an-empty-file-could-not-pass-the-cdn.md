# An empty file could not pass the CDN

**Found by** a model checking the project against others' documented behaviour.

**How it showed.** With an empty `NOTICE` in the model, nginx answered 416, and the Python client asked again and again.

**Cause.** nginx's slices ask for every file in ranges, and the aggregator refused any range of no bytes. The clients took each 416 to mean that they held too much, and began again for the whole of their patience.

**Fix.** The aggregator gives an empty file with 200. Neither client asks for one. From a download's fourth 416 on, each address is tried once more.

**Test.** `tests/aggregator/test_empty_file.py`, and the transcripts `an_empty_file_is_not_asked_for` and `a_file_whose_every_range_is_refused_is_soon_given_up`.

**Cost.** None.

**What did not work.** Giving up at the first 416 to a request with no range broke the transcript `spoiled_downloads`, in which one such answer passes.
