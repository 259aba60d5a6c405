"""The links in all Markdown files, and the pages that are made from the source."""

import inspect
import json
import re
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.client import Client
from layerfold.protocol import tokens
from scripts import reference

ROOT = Path(__file__).parents[1]
FOLDERS = ("benchmarks", "deploy", "docs", "examples", "journal", "tests")
PAGES = [*ROOT.glob("*.md"), *(page for folder in FOLDERS for page in (ROOT / folder).rglob("*.md"))]


def prose(page):
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text())


def anchors(page):
    headings = re.findall(r"(?m)^#+ (.*)", prose(page))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def links(page):
    for link in re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page))):
        if "://" not in link:
            path, _, anchor = link.partition("#")
            yield (page.parent / path).resolve() if path else page, anchor


def test_every_link_leads_somewhere():
    found = [(page, *link) for page in PAGES for link in links(page)]
    assert len(found) > 100
    broken = [
        f"{page.relative_to(ROOT)}: {target.name}#{anchor}"
        for page, target, anchor in found
        if not target.exists() or (anchor and anchor not in anchors(target))
    ]
    assert not broken, "\n".join(broken)


def test_the_reference_is_up_to_date():
    stale = [path.name for path, text in reference.pages().items() if path.read_text() != text]
    assert not stale, "run `make reference`"


def test_the_reference_explains_every_argument_of_the_client():
    assert [name for name in inspect.signature(Client).parameters if f"`{name}`" not in Client.__doc__] == []


def test_the_reference_has_every_metric_that_an_alert_uses():
    used = set(re.findall(r"layerfold_\w+", (ROOT / "deploy/alerts.yml").read_text()))
    listed = set(re.findall(r"layerfold_\w+", "\n".join(reference.metrics())))
    assert used and {re.sub("_(bucket|count|sum)$", "", name) for name in used} <= listed


def test_the_reference_has_every_route_that_the_protocol_names():
    used = set(re.findall(r"/v1/[a-z-]+", (ROOT / "docs/protocol.md").read_text()))
    assert used and used <= set(re.findall(r"\| `(/v1/[a-z-]+)", "\n".join(reference.messages())))


def test_the_vector_of_a_key_holds():
    vector = json.loads((ROOT / "docs/vectors.json").read_text())["key"]
    public = tokens.public_hex(Ed25519PrivateKey.from_private_bytes(bytes.fromhex(vector["private"])))
    assert (public, tokens.key_id(public)) == (vector["public"], vector["kid"])


def test_everything_that_ships_has_the_changelogs_version():
    version = re.search(r"## (\S+)", (ROOT / "CHANGELOG.md").read_text())[1]
    assert f'\nversion = "{version}"' in (ROOT / "pyproject.toml").read_text()
    assert (
        f"version: {version}\nappVersion: {version}"
        in (ROOT / "deploy/helm/layerfold/Chart.yaml").read_text()
    )
    assert f"layerfold VERSION {version} " in (ROOT / "phone/CMakeLists.txt").read_text()
