"""A holder's copy of its shares never takes the room that its votes need, and leaves no file behind."""

import os
import shutil
import time
from types import SimpleNamespace

from layerfold.holder.notebook import FOLDER_NAME, Notebook
from layerfold.trust.seal import Seal

SEAL = Seal(bytes(32))


def read(notebook, terms):
    return [bytes(page) for page in notebook.pages(terms, SEAL)]


def test_a_nearly_full_disk_gets_no_page_and_is_logged_once(tmp_path, monkeypatch, caplog):
    (notebook := Notebook(tmp_path)).append(b"a", SEAL, b"first")
    with monkeypatch.context() as patch:
        patch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=200 << 20))
        for page in b"second", b"third":
            notebook.append(b"a", SEAL, page)
    notebook.append(b"a", SEAL, b"fourth")
    assert read(notebook, b"a") == [b"first", b"fourth"]
    assert caplog.text.count("shares_not_saved") == 1


def test_a_folder_that_cannot_be_made_fails_no_call(tmp_path):
    (tmp_path / FOLDER_NAME).touch()
    (notebook := Notebook(tmp_path)).append(b"a", SEAL, b"first")
    notebook.drop_unused([])
    notebook.drop(b"a")
    assert read(notebook, b"a") == []


def test_only_old_files_of_rounds_that_nobody_asks_for_are_swept(tmp_path):
    notebook, old_s = Notebook(tmp_path), time.time() - 2 * 86_400
    for terms in b"paused", b"published", b"recent":
        notebook.append(terms, SEAL, terms)
    for terms in b"paused", b"published":
        os.utime(tmp_path / FOLDER_NAME / terms.hex(), (old_s, old_s))
    notebook.drop_unused([b"paused"])
    assert [bool(read(notebook, one)) for one in (b"paused", b"published", b"recent")] == [True, False, True]
