"""A phone's protocol, without I/O: coroutines whose every request, wait and draw goes through a `World`.

`phone/src/protocol/` is the same machine in C++. Both must replay `tests/transcripts/`.
"""
