# The Python client ignored a model's id

**Found by.** A model testing the phones.

**How it showed.** Asked by a deleted model's id, it gave the version and the invitation of a namesake with another tokenizer.

**Cause.** Only names were compared.

**Fix.** An id stands for that model alone. A namesake's invitation raises, and gives way to the app's other models.

**Test.** `tests/client/test_models.py::test_an_id_stands_for_no_namesake`.

**Cost.** None.
