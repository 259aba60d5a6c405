from typing import Any

def fields(data: bytes, /) -> dict[int, Any]:
    """The last value under each tag: a number or bytes, as the tag says. May raise `ValueError`."""

def repeated(data: bytes, tag: int, /) -> list[Any]:
    """Every value under that tag. May raise `ValueError`."""

def message(*numbers_and_values: int | bytes) -> bytes:
    """Each field's number is followed by its value, which is bytes or a number that is not negative."""
