"""Every `layerfold` command that a message, the web page or an alert quotes, read from the source."""

import ast
import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
_QUOTED = re.compile(
    r"(?:`|<code>)layerfold ([a-z][^`<]*)(?:`|</code>)(?! (?:wrote|writes|would|has not|needs))"
)
"""Not where the sentence only tells what a command did."""


def _texts(node):
    """Without docstrings. What an f-string fills in stays, in its braces."""
    if isinstance(node, ast.JoinedStr):
        yield "".join(
            one.value if isinstance(one, ast.Constant) else f"{{{ast.unparse(one.value)}}}"
            for one in node.values
        )
    elif isinstance(node, ast.Constant):
        yield str(node.value)
    elif not (isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant)):
        for child in ast.iter_child_nodes(node):
            yield from _texts(child)


def quoted():
    """A command -> the files that quote it."""
    found, source = {}, ROOT / "src/layerfold"
    for path in [
        *(f for end in ("py", "js", "html") for f in source.rglob(f"*.{end}")),
        ROOT / "deploy/alerts.yml",
    ]:
        if not _QUOTED.search(text := path.read_text()):
            continue
        texts = _texts(ast.parse(text)) if path.suffix == ".py" else [re.sub(r"(?m)^ *//.*", "", text)]
        for command in (command for one in texts for command in _QUOTED.findall(one)):
            found.setdefault(command, set()).add(f"{path.parent.name}/{path.name}")
    return found
