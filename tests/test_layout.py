"""The packages form no circle, and nothing that production needs is in the simulator."""

import ast
import graphlib
import re
from collections import defaultdict
from pathlib import Path

from layerfold.operator.coming_back import RULES
from layerfold.protocol.records import Config

SOURCE = Path(__file__).parents[1] / "src/layerfold"


def imported(path):
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.ImportFrom):
            assert not node.level, f"{path} has a relative import"
            yield from (f"{node.module}.{alias.name}".split(".") for alias in node.names)
        elif isinstance(node, ast.Import):
            yield from (alias.name.split(".") for alias in node.names)


def imports(depth):
    found = defaultdict(set)
    for path in SOURCE.rglob("*.py"):
        names = imported(path)
        own = ".".join(path.relative_to(SOURCE).with_suffix("").parts[:depth])
        found[own] |= {".".join(name[1 : depth + 1]) for name in names if name[0] == "layerfold"} - {own}
    return found


def test_the_packages_form_no_circle():
    order = list(graphlib.TopologicalSorter(imports(1)).static_order())
    assert order.index("protocol") < order.index("aggregator") < order.index("cli")


def test_nor_do_the_folders_of_one_package():
    folders = {".".join(path.parts[-3:-1]) for path in SOURCE.glob("*/*/*.py")}
    used = {own: used & folders for own, used in imports(2).items() if own in folders}
    order = list(graphlib.TopologicalSorter(used).static_order())
    assert (
        order.index("aggregator.state") < order.index("aggregator.closing") < order.index("aggregator.http")
    )


def test_the_map_names_every_package_and_only_what_exists():
    text = (SOURCE.parents[1] / "docs/architecture.md").read_text()
    named = set(re.findall(r"`([\w/]+(?:/|\.py|\.[ch]))`", text))
    assert {f"{path.parent.name}/" for path in SOURCE.glob("*/*.py")} <= named
    assert not [
        name for name in named if not (any(SOURCE.rglob(name)) or (SOURCE.parents[1] / name).exists())
    ]


def test_nothing_imports_a_test_file():
    """What tests share is in `tests/kit/`."""
    assert not [
        (path.name, ".".join(name))
        for path in Path(__file__).parent.rglob("*.py")
        for name in imported(path)
        if name[0] == "tests" and any(part.startswith("test_") for part in name)
    ]


def test_only_commands_import_the_simulator():
    assert {package for package, used in imports(1).items() if "sim" in used} == {"cli"}


def test_aggregators_know_nothing_of_a_storage_nodes_inside():
    assert not [
        own for own, used in imports(2).items() if own.startswith("aggregator") and "storage.node" in used
    ]


def test_only_the_schemes_know_one_kind_of_round_from_another():
    kinds = ("aggregator.schemes.plain", "aggregator.schemes.private", "privacy.rounds.PrivateRound")
    kinds += ("aggregator.schemes.masked", "aggregator.schemes.noised", "aggregator.schemes.budgeted")
    knowing = {own for own, used in imports(3).items() if used.intersection(kinds)}
    assert knowing == {f"aggregator.schemes.{name}" for name in ("opening", "private", "noised", "budgeted")}


def test_every_field_of_the_config_says_how_it_comes_back_after_a_loss():
    assert sorted(name for own in RULES.values() for name in own) == sorted(Config.__struct_fields__)


def test_every_transaction_is_built_in_one_file():
    building = {path.name for path in SOURCE.rglob("*.py") if "Transaction(" in path.read_text()}
    assert building == {"transactions.py"}


def test_the_phone_library_needs_nothing_outside_its_folder():
    phone = SOURCE.parents[1] / "phone"
    assert (phone / "shared/operators.txt").read_text() == (SOURCE / "kit/operators.txt").read_text()
    assert ".." not in (phone / "CMakeLists.txt").read_text().replace("${JAVA_HOME}/../..", "")
    for path in (path for ending in ("*.[ch]", "*.cpp") for path in phone.rglob(ending)):
        for name in re.findall(r'#include "(.+)"', path.read_text()):
            assert (path.parent / name).resolve().is_relative_to(phone.resolve()), (path, name)
