"""A drill's reading of all that a cluster serves, and the check of its totals and steps."""

import functools
from collections import defaultdict

from tests.audit import formats
from tests.audit.drills.drill import MAKERS
from tests.audit.private import check_private_total, is_private, noise_of, size_of
from tests.audit.recompute import age_of, check_age, check_step, check_total, sent_layers


async def read(drill, stage, last=None):
    """Every version, file, list and receipt, as served now."""
    phones, versions = drill.phones, []
    answers = [await phones.insist(phones.update, upload) for upload in phones.uploads]
    for number in range((last or await drill.latest()) + 1):
        reference = (await phones.insist(phones.get_version, number))["reply"]
        manifest = await phones.manifest(reference["manifest"], True)
        wanted = [
            layer.get(kind) for layer in manifest["layers"] for kind in [*formats.PRECISIONS, "average"]
        ]
        files = [await phones.insist(phones.get_file, f["name"]) for f in [*wanted, manifest["frozen"]] if f]
        for maker in MAKERS * bool(number):
            files.append(await phones.insist(phones.get_receipts, number, maker))
        lists = [event.get("reply") for event in files if event["op"] == "receipts"]
        files = {event["name"]: event.get("bytes") for event in files if event["op"] == "file"}
        versions.append({"manifest": manifest, "files": files, "lists": lists})
    receipts = {e["digest"]: e["reply"] for e in answers if e["status"] == 200}
    drill.record.add("read", stage=stage, versions=versions, receipts=receipts)
    return number


def counted_in(reading, report):
    digests = {receipt.get("blinded"): digest for digest, receipt in reading["receipts"].items()}
    counted = {
        number: [
            r | {"digest": digests.get(r["digest"], r["digest"])} for one in version["lists"] for r in one
        ]
        for number, version in enumerate(reading["versions"])
    }
    for digest, receipt in reading["receipts"].items():
        if receipt["round"] in counted:
            places = [n for n, receipts in counted.items() for r in receipts if r["digest"] == digest]
            report.require(places == [receipt["round"]], "exactly_once", receipt, "is in", places)
            report.seen["acknowledged"] += 1
    return counted


def files_of(reading, data):
    return {name: data[got] for version in reading["versions"] for name, got in version["files"].items()}


def check_sums(reading, history, data, report, before_the_grid=()):
    """Returns each step's version, layer, updates and mean, in order.

    `before_the_grid` has the digests that a release before 0.5.0 counted. It scaled packed ones like any.
    """
    manifests, files = [version["manifest"] for version in reading["versions"]], files_of(reading, data)
    states, searches, steps = defaultdict(dict), {}, []
    for number, manifest in list(enumerate(manifests))[1:]:
        summary, parts = manifest["round"], defaultdict(list)
        for receipt in history.counted[number]:
            for index, entry, arrays in sent_layers(receipt, manifest, history, data, report):
                entry["packed"] &= receipt["digest"] not in before_the_grid
                parts[index].append(
                    (entry | {"of": len(receipt["layers"]), "maker": receipt["maker"]}, arrays)
                )
        for index, layer in enumerate(manifest["layout"]["layers"]):
            where, stated, mean = f"version {number} layer {index}", summary["layers"][index], None
            if is_private(manifest):
                noise = functools.partial(noise_of, manifests, number, index, history, data)
                check_private_total(where, manifest, stated, parts[index], size_of(layer), noise, report)
            else:
                mean = check_total(
                    where, stated, parts[index], size_of(layer), history.counted[number], report
                )
            if stated["applied"]:
                before, after = (manifests[n]["layers"][index] for n in (number - 1, number))
                if any(number <= one["last"] for one in history.ops["fixed_rates"]):
                    # Release 0.1.0 searched for no rate, so the search begins at the upgrade.
                    report.require(age_of(after) == after["steps"], "average", where, after)
                elif mean is not None:  # Up to 0.5.0, a private step left the age at `steps`.
                    check_age(where, layer, summary["optimiser"], before, after, searches, report)
                states[index] = check_step(
                    where, layer, summary, stated, before, after, mean, states[index], files, report
                )
                steps.append((number, index, parts[index], mean))
    report.seen["versions"] = len(manifests) - 1
    return steps
