# A model with LongRoPE got an assertion in place of a kit

**Found by.** A model trying other projects' bug reports.

**How it showed.** `kit` printed PyTorch's "INTERNAL ASSERT FAILED".

**Cause.** LongRoPE copies its table into a buffer at each call, and `functionalize` allows no write to a constant.

**Fix.** The trace makes such a copy a pure one. Cloning the buffers before the trace failed in the same way. A window past the length at which the table changes is refused, since padding would change a short text's table.

**Test.** `tests/phone/test_architectures.py::test_longrope_has_a_kit_up_to_where_it_changes`.

**Cost.** None.
