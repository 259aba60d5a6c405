"""Moves bytes on connections, plain or TLS, without the GIL. Both servers use it. It needs Linux.

wire.h has the table of its states.
"""
