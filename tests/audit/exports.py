"""Exports, and the check that each is the version's averaged weights and frozen tensors, bit for bit."""

import json
import shutil

from tests.audit import formats


async def export(cluster, record, version, *options, or_the_one_before=False):
    folder = cluster.folder / "exported"
    output = await cluster.command("export", folder.name, *map(str, options), "--json", check=False)
    record.add(
        "exported",
        options=list(map(str, options)),
        due=[version, version - or_the_one_before],
        version=output and json.loads(output)["version"],
        errors=cluster.last_error,
        files=[record.keep(path.read_bytes()) for path in folder.glob("*.safetensors")],
    )
    shutil.rmtree(folder, ignore_errors=True)


async def export_after_a_disaster(cluster, record, version, lost):
    disks = [word for node in cluster.storage if node not in lost for word in ("--disk", node.disk)]
    for options in (["--without-ledger"], disks):
        await export(cluster, record, version, *options, or_the_one_before=True)


def contents(blobs):
    tensors = {name: tensor for blob in blobs for name, tensor in formats.unpack(blob)[0].items()}
    return {name: (tensor.dtype, tensor.shape, tensor.tobytes()) for name, tensor in tensors.items()}


def check_exports(history, manifests, files, data, report):
    for event in history.ops["exported"]:
        if report.require(event["version"] in event["due"], "export", event):
            manifest = manifests[event["version"]]
            due = [manifest["frozen"], *(formats.file_of(layer, "average") for layer in manifest["layers"])]
            is_same = contents(files[file["name"]] for file in due) == contents(
                data[f] for f in event["files"]
            )
            report.require(is_same, "export", "other tensors than the version's in", event)
            report.seen["exports"] += 1
