"""The two failures that every part of Layerfold shares, and the wording of a library's."""

import re


class LayerfoldError(Exception):
    """A mistake in what the user gave us. The message names the cause."""


class Unavailable(LayerfoldError):
    """Too few servers answered. A write that raises this may still land, even much later."""


class Missing(Unavailable):
    """A blob could not be read, although a majority of nodes, all caught up, gave what they have of it."""


class Lost(Missing):
    """Every node answered, and they have neither a sound copy nor enough pieces."""


def describe(error: Exception) -> str:
    """aiohttp puts the repr of its TLS setting into a failure to connect."""
    words = re.sub(r" ssl:(<[^>]*>|\w+)", "", str(error))
    return f"{words}: give the cluster's ca.crt as `ca`" if "local issuer certificate" in words else words
