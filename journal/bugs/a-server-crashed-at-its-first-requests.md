# A server crashed at its first requests, and left no word

**Found by.** CI, once, in `make test-floors`. A model traced it.

**How it showed.** A storage node logged that it was ready, and was gone. Its log had no traceback, and the test said only "has exited".
The kernel's log had a segmentation fault in that second: a read at address 0, on a thread, in `_core.cpython-311-x86_64-linux-gnu.so` at offset `0x37a64`.
In msgspec 0.21.0 that is the first read of `json_decode`, of the type that it should decode, and the logged code bytes are the same.

**Cause.** msgspec prepares a `Struct` the first time that it decodes one. Before 0.23 it hung the result on the class while the fields' types were still empty, and then ran Python to read nested annotations.
A thread that got its turn there followed an empty pointer. A storage node has a thread for each connection, so its first requests can meet there, most easily on a busy machine. Any server or client that decodes on two threads could.

| msgspec | Four threads, 1,500 new types |
|---|---|
| 0.21.0, 0.21.1, 0.22.0 | Segmentation fault |
| 0.23.0 | Passes. It keeps a type to itself until that is whole. |

**Fix.** Layerfold needs msgspec 0.23, which `constraints.txt` already named. Servers print every thread's stack on a fatal signal, and a local cluster names the status or signal with which a node ended.

**Test.** `tests/support/test_first_decoding.py` starts the second thread from inside an annotation, so it crashes 0.21.0 and 0.22.0 without any race. `make test-floors` runs it.
`tests/operator/test_local.py`: `test_a_node_that_crashes_leaves_its_stacks_and_the_signal_is_named`.

**Cost.** The stacks are not JSON. They are written directly, so a server that crashes while its log's pipe is full waits for the reader before it ends.

**Tries that failed.** 159 starts of a real cluster with the oldest packages, eight at a time on three cores, did not crash. We suspected our own C, the watchdog and reused process ids first.
That reading found one real hazard: the storage tests' rig signalled a node's group even after a test had reaped the node, when the id could be another test's. It no longer does.
