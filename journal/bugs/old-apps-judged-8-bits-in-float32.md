# Apps of 0.4.0 judged 8 bits in float32

**Found by.** A model testing the upgrade, with the client of 0.4.0.

**How it showed.** `compare trial --precision int8` said better, and the loss of what newer apps got went from 3.16 to 4.63.

**Cause.** That client takes a precision that it does not know for float32, and a score does not say which files it is of.

**Fix.** Only an app whose check-in has the field `masks` is asked. Both clients of 0.5.0 always send it, and it came with the 8-bit files.

**Other ways.** A new field would say it more plainly, but would leave out every app of 0.5.0.

**Cost.** Older apps still use up a comparison's places. An app with its own client must send `masks` to be asked.

**Test.** `test_an_app_that_knows_no_8_bit_files_is_not_asked_to_compare_them`, in `tests/operator/test_verdicts.py`.
