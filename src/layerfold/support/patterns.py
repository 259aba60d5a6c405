"""Patterns for settings, each with the words that tell a user what it allows."""

from msgspec import Meta

_WORDS: dict[str, str] = {}


def described(pattern: str, words: str) -> Meta:
    """`words` complete "expected ..."."""
    _WORDS[pattern] = words
    return Meta(pattern=pattern)


def in_words(error: str) -> str:
    """One of msgspec's errors, with the words in place of any such pattern."""
    for pattern, words in _WORDS.items():
        error = error.replace(f"`str` matching regex {pattern!r}", words)
    return error
