"""Public text for nine makers, from the corpora that NLTK distributes. None of it is in this repository.

The corpora are read from $NLTK_DATA, unzipped, if that is set. Otherwise `micromamba` fetches conda-forge's
`nltk_data` (500 MB). Each corpus keeps its own terms, which its README states.
"""

import html
import json
import os
import re
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np
from tokenizers import Tokenizer

CACHE = Path.home() / ".cache" / "layerfold"
PACKAGE = "nltk_data=2022.05.27"
HELD_OUT_CHARACTERS = 60_000
GENERIC_SHARE = 0.1
"""Of each European Parliament language. Pre-training gets that part, and no maker does."""


class Source(NamedTuple):
    pattern: str
    credit: str
    encoding: str = "latin-1"
    words: str = ""
    """A pattern for the text among the annotations."""


_EUROPARL = "European Parliament proceedings, compiled by Philipp Koehn"
_FIRST_COLUMN = r"(?m)^(\S+) "
_LANGUAGES = ("danish", "dutch", "finnish", "french", "german", "italian", "portuguese", "spanish", "swedish")
SOURCES = {name: Source(f"europarl_raw/{name}/ep-*", _EUROPARL, "utf-8") for name in _LANGUAGES} | {
    "english": Source("europarl_raw/english/ep-*", _EUROPARL, "utf-8"),
    "books": Source("gutenberg/*.txt", "Project Gutenberg"),
    "science": Source("abc/science.txt", "Australian Broadcasting Corporation, 2006"),
    "rural": Source("abc/rural.txt", "Australian Broadcasting Corporation, 2006"),
    "speeches": Source("state_union/*.txt", "State of the Union addresses, from C-SPAN"),
    "newswire": Source("reuters/t*/*", "Reuters-21578, by Reuters, Carnegie Group and David Lewis"),
    "reviews": Source("movie_reviews/*/*.txt", "Movie review data, by Bo Pang and Lillian Lee"),
    "novels": Source("machado/*/*.txt", "The works of Machado de Assis"),
    "tweets": Source("twitter_samples/*.json", "NLTK's Twitter samples"),
    "overheard": Source("webtext/overheard.txt", "NLTK's web text corpus"),
    "forum": Source("webtext/firefox.txt", "NLTK's web text corpus"),
    "brown": Source("brown/c[a-r][0-9]*", "The Brown corpus, by W. N. Francis and H. Kučera"),
    "calls": Source("switchboard/transcript", "The Switchboard sample, by Texas Instruments and the LDC"),
    "glosses": Source("wordnet/data.*", "WordNet 3.0, by Princeton University", words=r"\| (.*)"),
    "folha": Source("mac_morpho/*.txt", "Mac-Morpho, by NILC", words=r"(\S+)_\S+"),
    "opinions": Source("pros_cons/I*", "Pros and Cons, by Bing Liu", words=r"s>(.*)</"),
    "efe": Source("conll2002/esp.*", "CoNLL-2002", "utf-8", words=_FIRST_COLUMN),
    "morgen": Source("conll2002/ned.*", "CoNLL-2002", "utf-8", words=_FIRST_COLUMN),
    "catalan": Source("cess_cat/*.tbf", "The CESS-CAT treebank", words=r"\(\w+ ([^\s()]+) [^\s()]+\)"),
    "markets": Source("conll2000/t*.txt", "CoNLL-2000", words=_FIRST_COLUMN),
    "plots": Source("subjectivity/*.5000", "Subjectivity data, by Bo Pang and Lillian Lee"),
    "inaugurals": Source("inaugural/*.txt", "Inaugural addresses, from C-SPAN"),
    "sentences": Source("framenet_v17/lu/*.xml", "FrameNet 1.7, by ICSI", "utf-8", words="<text>(.*)</text>"),
}
GENERIC = ("books", "science", "speeches", "english")
TEXTS = {
    "first": "newswire reviews novels german french spanish tweets italian overheard",
    "second": "brown dutch swedish finnish rural danish portuguese forum calls",
    "third": "folha glosses catalan opinions efe morgen markets plots inaugurals",
    "large": (
        "novels+folha sentences+plots+inaugurals german+dutch+morgen+danish+swedish+finnish "
        "spanish+efe+french+italian+catalan newswire+rural+markets reviews+opinions glosses brown "
        "tweets+overheard+forum+calls"
    ),
}
"""Each maker's sources, the largest maker first. Nothing was tuned on the third. The large one gives
1,024 phones new text for 1,000 rounds."""


def sources(text: str) -> list[list[str]]:
    return [maker.split("+") for maker in TEXTS[text].split()]


def training_text(source: str) -> str:
    text = _text(source)
    return text[_generic_length(source, text) : -HELD_OUT_CHARACTERS]


def held_out_text(source: str) -> str:
    return _text(source)[-HELD_OUT_CHARACTERS:]


def generic_text() -> str:
    samples = [(text := _text(name))[: _generic_length(name, text)] for name in _LANGUAGES]
    return "\n".join([*map(_text, GENERIC), *samples])


def credits(text: str) -> list[str]:
    return sorted({SOURCES[name].credit for names in (*sources(text), GENERIC) for name in names})


def cached(name: str, make: Callable[[Path], None]) -> Path:
    path = CACHE / name
    if not path.exists():
        CACHE.mkdir(parents=True, exist_ok=True)
        make(partial_path := path.with_name(f"{os.getpid()}-{name}"))
        partial_path.replace(path)
    return path


def encode(tokenizer: Tokenizer, text: str) -> np.ndarray:
    encoded = tokenizer.encode_batch(pieces(text), add_special_tokens=False)
    return np.concatenate([piece.ids for piece in encoded]).astype(np.uint16)


def pieces(text: str) -> list[str]:
    return [text[start : start + 100_000] for start in range(0, len(text), 100_000)]


def _generic_length(source: str, text: str) -> int:
    return int(GENERIC_SHARE * len(text)) if source in _LANGUAGES else 0


def _text(source: str) -> str:
    folder = CACHE / "text"
    if not (folder / f"{source}.txt").exists():
        folder.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=CACHE) as scratch:
            corpora, partial = _corpora(Path(scratch)), Path(scratch, "partial")
            for name in SOURCES:
                partial.write_text(_read(corpora, name), "utf-8")
                partial.replace(folder / f"{name}.txt")
    return (folder / f"{source}.txt").read_text("utf-8")


def _corpora(scratch: Path) -> Path:
    if "NLTK_DATA" in os.environ:
        return Path(os.environ["NLTK_DATA"], "corpora")
    fetch = ["micromamba", "create", "-qy", "--no-deps", "-r", scratch / "root", "-c", "conda-forge", PACKAGE]
    subprocess.run([*fetch, "-p", scratch / "data"], check=True)
    return scratch / "data" / "lib" / "nltk_data" / "corpora"


def _read(corpora: Path, name: str) -> str:
    """Each distinct line once, so that retweets and reprints do not reach the held-out end."""
    source = SOURCES[name]
    paths = sorted(corpora.glob(source.pattern), key=lambda path: path.name)
    if not paths:
        raise SystemExit(f"{corpora} has no {source.pattern}")
    texts = (path.read_text(source.encoding) for path in paths)
    if name == "sentences":  # One is listed under each of its words that was annotated.
        found = (html.unescape(each) for text in texts for each in re.findall(source.words, text))
        return " ".join({re.sub(r"\W", "", each): " ".join(each.split()) for each in found}.values())
    lines = [line for text in texts for line in text.split("\n")]
    if source.words:
        lines = [" ".join(re.findall(source.words, "\n".join(lines)))]
    if name == "tweets":
        tweets = [json.loads(line) for line in lines if line]
        lines = [
            re.sub(r"https?://\S+", "", each["text"]) for each in tweets if "retweeted_status" not in each
        ]
    if name == "brown":
        lines = [re.sub(r"/\S+", "", line) for line in lines]
    return " ".join(" ".join(dict.fromkeys(lines)).split())
