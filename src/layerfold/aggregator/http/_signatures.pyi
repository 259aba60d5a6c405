def check_each(sign_open: int, messages: tuple[bytes, ...], keys: bytes, /) -> bytes:
    """A byte for each message, which is 1 if it is genuine. `sign_open` is that function's address."""
