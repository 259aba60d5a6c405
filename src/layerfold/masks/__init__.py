"""Masked rounds' arithmetic, formats and rules. No I/O. `journal/masks.md` has the design."""
