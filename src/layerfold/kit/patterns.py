"""A tokenizer's pattern, which is Oniguruma's, in words that mean the same to the phone library's PCRE2.

Only what is known to mean the same is passed on. Any other class of characters is listed by Oniguruma itself.
"""

import functools
import re
from typing import NamedTuple

import numpy as np
import tokenizers

from layerfold.errors import LayerfoldError

_MOST_CODE_BYTES = 56_000
"""PCRE2 compiles at most 64 KiB, as it is usually built."""
_PROPERTY = r"\\[pP]\{[LMNPSZC][a-z]?\}"
_ESCAPE = re.compile(r"\\(?:[pP]\{[^}]*\}|x\{\w+\}|x[0-7][0-9a-fA-F]|u[0-9a-fA-F]{4}|[dDsSwWhHtnrfvae\W_])")
_SHARED = rf"{_PROPERTY}|\\[tnrfd]|\\[ -/:-@\[-`{{-~]"
_SHARED_CLASS = re.compile(
    rf"\[(?!\^?[\]:.=])(?:(?:{_PROPERTY}|\\[sd])(?!-[^\]])|(?!\\[pPd]){_SHARED}|[^\\\[\]])+\]"
)
_SPACES = r"\t-\r\x{85}\p{Z}"
"""PCRE2's own `\\s` has the Mongolian vowel separator too."""
_REPEAT = re.compile(r"([?*+])[?+]?|\{(?=,?\d)(\d*)(,?)(\d*)\}")
_GROUP = re.compile(r"\((?:\?(?:i?:|<?[=!]|>)|(?![?*]))")
_ANCHORS = {"^": r"(?:\A|(?<=\n)(?!\z))", "$": r"(?=\n|\z)", r"\A": r"\A", r"\z": r"\z"}
_UNFOLDED = re.compile(r"(?:(?!s[st]|f[fil])[a-z'’|]|\[[a-z]+\](?=[|)]))*\)", re.ASCII | re.IGNORECASE)
"""Without case, Oniguruma also takes one letter for two, as in ß."""


class Unlike(LayerfoldError):
    pass


class _Part(NamedTuple):
    text: str
    code_bytes: int
    """No less than PCRE2 needs."""
    may_be_empty: bool = False
    has_one_length: bool = True


def for_pcre2(pattern: str) -> str:
    """Raises `Unlike`, with what the pattern has."""
    whole = _Reader(pattern).choice()
    if whole.may_be_empty:
        raise Unlike("a match of no characters")
    if whole.code_bytes > _MOST_CODE_BYTES:
        raise Unlike("more than PCRE2 can compile")
    return whole.text


class _Reader:
    """Of a pattern that Oniguruma has accepted."""

    def __init__(self, pattern: str) -> None:
        self._rest = pattern

    def _take(self, count: int) -> str:
        taken, self._rest = self._rest[:count], self._rest[count:]
        return taken

    def choice(self) -> _Part:
        branches: list[list[_Part]] = [[]]
        while self._rest[:1] not in ("", ")"):
            if self._rest[0] == "|":
                self._take(1)
                branches.append([])
            else:
                branches[-1].append(self._repeated(self._atom()))
        parts = [part for branch in branches for part in branch]
        return _Part(
            "|".join("".join(part.text for part in branch) for branch in branches),
            sum(part.code_bytes for part in parts) + 8 * len(branches),
            any(all(part.may_be_empty for part in branch) for branch in branches),
            all(part.has_one_length for part in parts),
        )

    def _repeated(self, part: _Part) -> _Part:
        """To Oniguruma `{1,3}+` and `{2}?` are two repeats."""
        while found := _REPEAT.match(self._rest):
            text, (sign, least, comma, most) = self._take(found.end()), found.groups()
            if not sign:
                if most and int(most) < int(least or 0):
                    raise Unlike(text)
                text = f"{{{least or 0}{comma}{most}}}" + self._take(bool(comma) and self._rest[:1] == "?")
            copies = 1 if sign or not part.text.startswith("(") else 1 + int(most or least)
            may_be_empty = part.may_be_empty or (sign != "+" if sign else not int(least or 0))
            if part.may_be_empty:
                raise Unlike("a repeat of what may be empty")
            part = _Part(part.text + text, copies * (part.code_bytes + 16), may_be_empty, False)
            if _REPEAT.match(self._rest):
                part = part._replace(text=f"(?:{part.text})")
        return part

    def _atom(self) -> _Part:
        if self._rest[0] == "(":
            return self._group()
        if anchor := next((each for each in _ANCHORS if self._rest.startswith(each)), None):
            return _Part(_ANCHORS[self._take(len(anchor))], 40, may_be_empty=True)
        if self._rest[0] == "[":
            return _characters(self._take(self._class_length()))
        if found := _ESCAPE.match(self._rest):
            return _characters(self._take(found.end()))
        if self._rest[0] == "\\":
            raise Unlike(self._rest[:2])
        return _characters(".") if (one := self._take(1)) == "." else _Part(re.escape(one), 5)

    def _group(self) -> _Part:
        if not (found := _GROUP.match(self._rest)):
            raise Unlike(self._rest[:4])
        opening = self._take(found.end())
        if opening == "(?i:" and not _UNFOLDED.match(self._rest):
            raise Unlike("(?i: around more than plain letters")
        inner = self.choice()
        self._take(1)
        if "<" in opening and not inner.has_one_length:
            raise Unlike(f"{opening} around a repeat or a group")
        text = f"{'(?:' if opening == '(' else opening}{inner.text})"
        return _Part(text, inner.code_bytes + 16, inner.may_be_empty or opening[-1] in "=!", False)

    def _class_length(self) -> int:
        depth = 0
        for found in re.finditer(r"\\.|\[\^?\]?|\]", self._rest, re.DOTALL):
            depth += {"[": 1, "]": -1}.get(found[0][0], 0)
            if not depth:
                return found.end()
        raise Unlike("a class with no end")


def _characters(given: str) -> _Part:
    if re.fullmatch(_SHARED, given):
        return _Part(given, 5)
    if _SHARED_CLASS.fullmatch(given) and "&&" not in given and not re.search(r"-\\[spPd]", given):
        text = re.sub(r"\\.", lambda found: _SPACES if found[0] == r"\s" else found[0], given)
        return _Part(text, 40 + 2 * len(text.encode()))
    return _listed(given)


@functools.cache
def _listed(given: str) -> _Part:
    every = np.r_[:0xD800, 0xE000:0x110000].astype("<u4")
    others = tokenizers.normalizers.Replace(tokenizers.Regex(f"{given}+"), "").normalize_str(
        every.tobytes().decode("utf-32-le")
    )
    own = np.setdiff1d(every, np.frombuffer(others.encode("utf-32-le"), "<u4"))
    if not len(own):
        raise Unlike(f"{given}, which has no character")
    runs = [sorted({run[0], run[-1]}) for run in np.split(own, np.flatnonzero(np.diff(own) > 1) + 1)]
    text = "".join("-".join(f"\\x{{{end:X}}}" for end in run) for run in runs)
    return _Part(f"[{text}]", 40 + sum(1 + len("".join(map(chr, run)).encode()) for run in runs))
