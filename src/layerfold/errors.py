"""The two failures that every part of Layerfold shares, and the wording of a library's."""

import re


class LayerfoldError(Exception):
    """A mistake in what the user gave us, a bad signature or an unknown format. The message names the
    cause."""


class Fatal(LayerfoldError):
    """An aggregator cannot safely go on. It logs any other error, and tries again."""


class Unavailable(LayerfoldError):
    """Too few servers answered. A write that raises this may still land, even much later."""


class Unanswered(Unavailable):
    """The ledger did not answer. The message names each node, so it is not for strangers."""

    public = "the ledger did not answer. The operator can see why with `layerfold status`"


def public_words(error: Exception) -> str:
    return error.public if isinstance(error, Unanswered) else str(error)


class NoRoom(Unavailable):
    """Storage nodes refused a write for lack of room. They are sound, and may take another."""


class Missing(Unavailable):
    """A blob could not be read, although a majority of nodes, all caught up, gave what they have of it."""


class Lost(Missing):
    """Every node answered, and they have neither a sound copy nor enough pieces."""


def describe(error: Exception) -> str:
    """aiohttp puts the repr of its TLS setting into a failure to connect."""
    words = re.sub(r" ssl:(<[^>]*>|\w+)", "", str(error))
    return f"{words}: give the cluster's ca.crt as `ca`" if "local issuer certificate" in words else words
