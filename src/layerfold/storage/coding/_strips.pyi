from _typeshed import ReadableBuffer

def code(
    encode: int,
    tables: bytes,
    k: int,
    rows: tuple[ReadableBuffer, ...],
    update: int,
    hashes: tuple[int, ...],
    /,
) -> bytes:
    """Writes the rows that follow the first k, and gives each row to its hash unless that is 0.

    A short row of data counts as ending in zeros. Returns each row's fold, for proof.py. Frees the GIL.
    """
