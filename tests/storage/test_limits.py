"""A read with a limit cannot be told from a whole one, so only `paging` may make one."""

import ast
from pathlib import Path

import layerfold

SOURCE = Path(layerfold.__file__).parent


def sets_a_limit(call):
    name = getattr(call.func, "id", None) or getattr(call.func, "attr", None)
    is_named = any(keyword.arg == "limit" for keyword in call.keywords)
    return (name == "Span" and len(call.args) > 2) or (name in ("Span", "_replace") and is_named)


def test_only_paging_gives_a_read_a_limit():
    found = {
        str(path.relative_to(SOURCE))
        for path in SOURCE.rglob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Call) and sets_a_limit(node)
    }
    assert found == {"storage/paging.py"}, "use a function of `paging`, which reads on or says what is left"
