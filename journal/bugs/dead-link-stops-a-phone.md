# A dead link to a photo stopped a phone from finding its text

**Found by** a model trying to break the clients' fixes.

**How it showed.** `text_files(folder, required=False)` raised beside sound text.

**Cause.** It had just been made strict for `evaluate`, where an unreadable link may be a maker's text.

**Fix.** Without `required`, a dead link that is not named as text is passed over.

**Test.** `tests/client/test_dead_links.py`.

**Cost.** None.
