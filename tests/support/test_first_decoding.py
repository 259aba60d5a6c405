"""Servers decode on many threads. `make test-floors` runs this on the oldest msgspec that is allowed."""

import subprocess
import sys

PROGRAM = """
import threading
import msgspec

def decode():
    print(msgspec.json.decode(b'{"inner": {"number": 1}}', type=Outer).inner.number)

def let_the_other_run():
    if other.ident is None:
        other.start()
        other.join()
    return int

class Inner(msgspec.Struct):
    number: "let_the_other_run()"  # msgspec evaluates this halfway through its first look at Outer.

class Outer(msgspec.Struct):
    inner: Inner

other = threading.Thread(target=decode)
decode()
"""


def test_a_thread_decodes_a_type_that_another_is_still_preparing():
    done = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True)
    assert (done.returncode, done.stdout.split()) == (0, ["1", "1"]), done.stderr
