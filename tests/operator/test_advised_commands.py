"""Runs every command that a message, the page or an alert advises, for the second of two models.

Only what a message fills in, or leaves to its reader in capitals, is replaced. The cluster is sound and
its models cannot read text, so some give the refusal that is listed here. test_stalls.py causes the faults.
"""

import re
import shlex
import sys
from pathlib import Path

from safetensors.numpy import save_file

from layerfold.local.ports import Ports
from layerfold.operator import object_store
from layerfold.protocol import advice
from tests.kit import advised, seaweed, several
from tests.kit.operating import Terminal
from tests.kit.stored_clusters import FolderStore

ALERTS_MODEL = "{{ with $labels.model }} --name {{ . }}{{ end }}"
STORE = "s3://vault/copy"
FILLED = {
    re.escape(ALERTS_MODEL): " --name de",
    r"\{shlex.*\}": "safe/lost",
    r"\{last\}": " --last-version 1",
    r"\{off\}": " --without-privacy",
    r"\{bare\}": " --without-masks",
    r"\{mend\}": "endorse",
    r"\{seats\}": "40",
    r"\{goal\}": "10",
    r"\{quorum\}": " --set quorum=10",
    r"\{folder.path\}": "fetched",
    r"\{store.address\}": STORE,
    r"(?<=--key )KEY": "acme.key",
    r"\{' '.join\(\w+\)\}|NAME\.\.\.|\{one.name\}|\{there\[0\]\}|\bOLD\b": "gone",
    r"\{url\}|\bURL\b(\.\.\.)?": "UNUSED_URL",
    r"(?<=^init )MODEL": "tiny.safetensors",
    r"(?<=^certs )(FOLDER|\{folder\})|(?<=^install )FOLDER": "certs",
    r"\bFOLDER\b": "safe",
    r"\$\{model\}|\{name\}|\{its\}|\b(MODEL|NAME|OTHER|ITS_NAME)\b": "de",
    r"\$\{maker\}|(?<=--maker )MAKER": "maker-0",
    r"(?<=^compare )VERSION": "2",
    r"\{unknown\[0\]\}|\bMAKER\b": "acme",
    r"\{\}|\{found.round\}|\{version\}|\bVERSION\b": "1",
    r"\b(N|EPSILON)\b": "9",
    r"\bPHONES\b": "2000000",
    r"\bROOT_KEY\b": "root.key",
    r"\bKEY\b": "acme.key.pub",
    r"\bHOST\b": "127.0.0.3",
    r"\b(FILE|OUT)\b": r"new-\1",
}
REFUSED = {
    "compare trial": "there is no trial",
    "evaluate": ".txt",
    "export .*--disk": "no blobs folder",
    "init|restore (?!.*--check)": "already has a model",
    "kit": "no usable config|kit` extra",
    "nodes .*http": "start the storage node",
    "nodes (declare-lost|retire)": "there is no storage node",
    "nodes forget": "no aggregator named",
    "resume --last-version": "no lost rounds",
    "runnable": "no usable config|kit` extra",
}
"""How a command begins -> what it says where nothing is wrong."""
NOT_RUN = "up", "install certs"
"""One never ends, and the other needs hosts. test_local.py and tests/deploy/ run them."""
FIRST = "compare latest", "keys endorse", "holders add", "makers add", "release 1"


def pasted(command, unused_url):
    for placeholder, value in FILLED.items():
        command = re.sub(placeholder, value, command)
    assert "{" not in command, "add what the message fills in to FILLED"
    return advice.about("de", f"`layerfold {command}`").replace("UNUSED_URL", unused_url)[11:-1]


def test_an_alert_about_one_model_names_it_in_its_commands():
    for rule in (advised.ROOT / "deploy/alerts.yml").read_text().split("- alert: ")[1:]:
        if "$labels.model" in rule:
            assert all(ALERTS_MODEL in command for command in rule.split("`")[1::2]), rule


async def test_every_advised_command_runs_as_printed_and_leaves_the_first_model_alone(
    cli, start_cluster, tiny_checkpoint, maskable_settings, request, monkeypatch
):
    async def first_model():
        status = await cli.json("status")
        asked = [await cli.json(command) for command in ("settings", "retention", "release")]
        return status["version"], status["paused"], asked

    cli.use(cluster := await start_cluster(holders=3))
    await cluster.add_model("de", tiny_checkpoint, maskable_settings)
    for _ in range(2):
        await several.play(cluster, "de")
    await cli.text("settings", "--name=de", "--set=goal=10")
    save_file(tiny_checkpoint.tensors, "tiny.safetensors")
    for key in "root.key", "acme.key":
        await cli.text("keys", "generate", key)
    await cli.text("certs", "certs", "--storage=127.0.0.1", "--aggregator=127.0.0.2,127.0.0.3")
    request.addfinalizer((ports := Ports()).release)
    unused_url, before, wrong = f"http://127.0.0.1:{ports.reserve()}", await first_model(), []
    for name, value in seaweed.environment(unused_url).items():
        monkeypatch.setenv(name, value)
    monkeypatch.setattr(object_store, "ObjectStore", {STORE: FolderStore(Path("store"))}.__getitem__)
    await cli.text("backup", "sent", "--to", STORE, "--encrypt-to", "acme.key.pub")

    commands = {pasted(command, unused_url): files for command, files in advised.quoted().items()}
    assert len(commands) > 60
    for command in sorted(commands.keys() - NOT_RUN, key=lambda one: (not one.startswith(FIRST), one)):
        monkeypatch.setattr(sys, "stdin", Terminal("y\n"))
        code, _ = await cli.run(*shlex.split(command))
        refusal = next((words for start, words in REFUSED.items() if re.match(start, command)), None)
        if not re.search(refusal or "^0$", str(code)):
            wrong.append(f"{command}, in {', '.join(commands[command])}: {code}")
    assert not wrong, "\n".join(wrong)
    assert await first_model() == before
