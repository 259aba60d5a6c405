"""Runs a cluster under load and faults, and checks the record against PROMISES.md.

python -m tests.audit.run --seeds 1 2 --seconds 240 --jobs 6
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import logging
import os
import shutil
import sys
import tempfile
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime
from pathlib import Path

import numpy as np
import psutil
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from tests.audit.checker import LONGEST_GAP, Report, check
from tests.audit.closes import record_closes
from tests.audit.cluster import UNSHARE, Cluster, Deployed, why_no_partitions
from tests.audit.disks import Disks
from tests.audit.downloads import Downloads
from tests.audit.drills.drill import MAKERS
from tests.audit.drills.running import DRILL_LIMIT_S, DRILLS, check_drill, record_drill
from tests.audit.exports import export, export_after_a_disaster
from tests.audit.faults import LONG_SERIES, SHORT_SERIES, STALL_S, Faults, Stall
from tests.audit.formats import BUNDLES, PRECISIONS
from tests.audit.old_phones import THIS_RELEASE, OldPhones, has_grid
from tests.audit.operating import Operator, options
from tests.audit.phones import Phones
from tests.audit.private import record_noise
from tests.audit.record import Recorder, load
from tests.audit.shipping import Shipper
from tests.audit.updates import make_model
from tests.audit.variants import VARIANTS

ROUND = {"quorum_wait_s": 1, "invite_s": 0, "return_rate": 0.5, "max_layers": 4}
ROUND |= {"privacy": "off", "simulated_phones": "true"}
FIRST = {"quorum": 3, "learning.optimiser": "mean"}
# Beyond its seconds, for a run that must still have each fault once.
RUN_LIMIT_S = 3600
SHOWN_OF_EACH = 6
# In the checkout, because a temporary folder is cleared, and its random name is known only to one terminal.
FAILED_RUNS = Path(__file__).parents[2] / "build" / "failed-audits"


class Audit:
    def __init__(self, cluster, record, keys, rng, variant, old_releases=()):
        self.cluster, self.record, self.rng, self.variant = cluster, record, rng, variant
        urls = [node.url for node in cluster.aggregators]
        self.phones = Phones(record, urls, cluster.ca, keys, rng, variant)
        self.downloads = Downloads(self.phones)
        self.faults = Faults(cluster, self.phones, record, rng)
        self.operator = Operator(cluster, self.faults, variant.private_versions)
        self.shipper = Shipper(self.operator)
        self.disks = Disks(cluster, record, self.phones.canaries)
        self.old_phones = [OldPhones(self.phones, cluster.ca, release) for release in old_releases]
        self.is_ours = isinstance(cluster, Cluster)
        self.is_reading = False

    async def set_up(self):
        model = make_model(self.rng, self.variant.blocks)
        (self.cluster.folder / "model.safetensors").write_bytes(model)
        await self.faults.ready(self.cluster.stores)
        await self.cluster.command("init", "model.safetensors", *options(ROUND | self.variant.round | FIRST))
        self.record.add(
            "model",
            bytes=self.record.keep(model),
            makers=MAKERS,
            settings=FIRST | {"private": False},
            goal=self.variant.round["goal"],
        )
        await self.faults.ready(self.cluster.aggregators)
        await asyncio.gather(*(self.cluster.command("makers", "add", m, f"{m}.pem.pub") for m in MAKERS))
        endorsed = json.loads(await self.cluster.command("keys", "endorse", "root.pem", "--json"))
        root = load_pem_private_key((self.cluster.folder / "root.pem").read_bytes(), None)
        self.phones.root_key = root.public_key().public_bytes_raw().hex()
        self.record.add("root", key=self.phones.root_key, endorsed=endorsed)
        for node in self.cluster.stores if self.is_ours else []:
            node.copy_disk()

    async def invited(self, maker, phone):
        while (event := await self.phones.check_in(maker, phone)).get("reply", {}).get("status") != "invited":
            await asyncio.sleep(0.2)
        return event

    async def resume(self):
        """With nothing else going wrong, a cut upload must be resumable."""
        phones, server = self.phones, self.phones.urls[0]
        upload = await phones.train(await self.invited(MAKERS[2], "resumes"), layers=[5])
        await phones.hang_up(upload, server, len(upload["data"]) * 2 // 3)
        while not (offset := int((await phones.update(upload, server=server)).get("Upload-Offset", 0))):
            await asyncio.sleep(0.2)
        self.record.add("resumed", answer=await phones.patch(upload, server, offset))

    async def drain(self):
        """With nothing else going wrong, a body that is arriving at SIGTERM must get its receipt."""
        phones, node = self.phones, self.cluster.aggregators[-1]
        upload = await phones.train(await self.invited(MAKERS[2], "drains"), layers=[4])

        async def terminate():
            node.process.terminate()
            while await self.cluster.ready([node]):
                await asyncio.sleep(0.05)

        # `100 Continue` shows that the server has taken the upload on.
        answer = await phones.put_slowly(upload, node.url, {len(upload["data"]) // 2: terminate}, True)
        self.record.add("drained", answer=answer)
        await self.faults.terminate(node)
        node.start()

    async def retire_a_ticket(self):
        """Once a server shows the new keyring, an old ticket fetches its receipt and starts no upload."""
        phones, server = self.phones, self.phones.urls[0]
        unsent = await phones.train(await self.invited(MAKERS[0], "retired"), layers=[3])
        number = (await self.operator.command("keys", "replace", "root.pem"))["keyring"]
        while (
            json.loads((await phones.insist(phones.get_info, server))["reply"]["keyring"]["text"])["number"]
            < number
        ):
            await asyncio.sleep(0.1)
        answers = await phones.insist(phones.update, phones.uploads[0]), await phones.put(unsent, server)
        self.record.add("ticket_retired", old=answers[0], new=answers[1])

    async def starve(self):
        """One phone short of Q until well past the deadline. One of them sends two bodies."""
        for maker in MAKERS[: FIRST["quorum"] - 1]:
            event = await self.invited(maker, "early")
            await self.phones.deliver(await self.phones.train(event, layers=[6]))
        await self.phones.deliver(await self.phones.train(event, layers=[6]))
        past_deadline = asyncio.sleep(self.variant.round["deadline_s"] + ROUND["quorum_wait_s"])

        async def meanwhile():
            await asyncio.gather(self.resume(), *([self.drain()] if self.is_ours else []))
            await self.retire_a_ticket()

        await asyncio.gather(past_deadline, meanwhile())
        status = json.loads(await self.cluster.command("status", "--json"))
        latest = await self.phones.insist(self.phones.get_latest)
        self.record.add("starved", says=status["waiting_for"], version=latest["reply"]["version"])

    async def lose_a_minority(self):
        """In mid-round, lose for good a minority of disks and all that the aggregators hold."""
        faults, cluster = self.faults, self.cluster
        await faults.ready(cluster.stores)
        await faults.strike(faults.minority(), "empty")
        self.record.add("minority_lost")
        await faults.ready(cluster.aggregators)

    async def load_and_break(self, seconds, each_once):
        changes = self.variant.changes if seconds else ()
        storage_faults, aggregator_faults = LONG_SERIES if seconds else SHORT_SERIES
        storage_faults = self.variant.storage_faults or storage_faults
        faults = self.faults
        async with asyncio.TaskGroup() as group:
            jobs = [self.phones.play() for _ in range(self.variant.phones)]
            jobs += [reader.read() for reader in (self.phones, self.downloads) * 3]
            jobs += [self.phones.watch(url) for url in self.phones.urls]
            jobs += [self.disks.watch(self.is_ours), *(old.play() for old in self.old_phones)]
            tasks = [group.create_task(job) for job in jobs]
            await faults.progress(1)
            until_s = self.record.now() + seconds
            if not self.is_ours:
                print(f"Loaded. Faults may begin, and must end within {seconds:.0f} s.", flush=True)
            operating = [group.create_task(actor.work()) for actor in (self.operator, self.shipper)]
            if self.is_ours:
                async with asyncio.TaskGroup() as series:
                    series.create_task(faults.run(storage_faults, until_s, True, changes, each_once))
                    series.create_task(faults.run(aggregator_faults, until_s, False, (), each_once))
            else:
                await asyncio.sleep(seconds)
            self.operator.stopping = True
            await asyncio.gather(*operating)
            if self.is_ours:
                await self.lose_a_minority()
            await faults.progress()
            if seconds:
                await self.operator.spend_the_budget()
            for task in tasks:
                task.cancel()

    async def each(self, request, items):
        """Asks for each item until it is answered, several at a time."""
        room = asyncio.Semaphore(16)

        async def one(item):
            async with room, asyncio.timeout(STALL_S):
                return await self.phones.insist(request, *item)

        return await asyncio.gather(*map(one, items))

    async def read_everything(self):
        phones, self.is_reading = self.phones, True
        await self.cluster.command("pause")
        self.record.add("reading")
        # After the answers, so that no answer is about a round later than the last one read.
        await self.each(phones.update, [(upload,) for upload in phones.uploads])
        await self.each(phones.get_latest, [()])
        self.record.add("last_version", version=phones.latest)
        names, bundles = set(), []
        for event in await self.each(phones.get_version, [(n,) for n in range(phones.latest + 1)]):
            if event["status"] == 200 and (
                manifest := await phones.manifest(event["reply"]["manifest"], True)
            ):
                names |= {layer[kind]["name"] for layer in manifest["layers"] for kind in PRECISIONS}
                names |= {layer["average"]["name"] for layer in manifest["layers"] if layer["average"]}
                names.add(manifest["frozen"]["name"])
                bundles += [f"{event['reply']['manifest']}.{kind}" for kind in BUNDLES]
        # A cluster that is not ours may have lost a site for good.
        urls = [n.url for n in self.cluster.aggregators if self.is_ours or await self.cluster.ready([n])]
        await self.each(self.downloads.fetch, itertools.product(bundles[-2 * len(BUNDLES) :], urls))
        await self.each(phones.get_file, [(name,) for name in names])
        parts = [None, "proof", "unhonoured"]
        await self.each(phones.get_receipts, itertools.product(range(1, phones.latest + 1), MAKERS, parts))
        await self.each(phones.get_figures, [(maker,) for maker in MAKERS])
        await self.each(phones.get_info, [()])
        seal_key = bytes.fromhex(self.cluster.config.with_name("seal.key").read_text())
        await asyncio.to_thread(record_noise, self.record, list(phones.manifests.values()), seal_key)
        if self.is_ours:
            self.disks.search([upload["about"]["digest"] for upload in phones.uploads])
            record_closes(self.cluster, self.record)

    async def read_after_a_stall(self):
        """The run has failed already. Without the makers' lists, its receipts could not be judged."""
        try:
            await self.read_everything()
        except* (RuntimeError, TimeoutError) as errors:
            self.record.add("stall", what=f"nor could everything be read: {errors.exceptions!r}")

    async def export(self):
        await export(self.cluster, self.record, self.phones.latest)
        if self.is_ours:
            lost = [node for node in self.cluster.storage if not node.running]
            await export_after_a_disaster(self.cluster, self.record, self.phones.latest, lost)

    async def forget(self):
        phones = self.phones
        await self.cluster.command("pin", "3")
        shipped = await self.operator.command("release", "1", "--yes", ship={"release": 1})
        kept = [1, 3, *shipped["earlier"], *(change["version"] for change in shipped["history"])]
        self.record.add("retention", released=1, kept=kept)
        await self.cluster.command("retention", "--versions", "2", "--receipt-days", "0.00001", "--yes")

        async def forgotten():
            answers = await asyncio.gather(phones.update(phones.uploads[0]), phones.get_version(2))
            return [answer["status"] for answer in answers] == [410, 404]

        await self.faults.until("the retention to take effect", forgotten)
        await self.each(phones.update, [(upload,) for upload in phones.uploads[:60]])
        await self.each(phones.get_release, [()])
        await self.each(phones.get_version, [(number,) for number in {*kept, phones.latest}])


def is_no_reset(entry):
    """aiohttp leaves this error unread when a server refuses an upload before its body."""
    return not (entry.exc_info and isinstance(entry.exc_info[1], ConnectionResetError))


async def record_run(folder, variant, seed, given):
    record = Recorder(folder / "record")
    if given.cluster:
        cluster = Deployed(folder, given.cluster)
    else:
        cluster = Cluster(folder, variant.counts(seed), not given.loopback, variant)
    async with cluster:
        await asyncio.gather(
            *(cluster.command("keys", "generate", f"{name}.pem") for name in [*MAKERS, "root"])
        )
        keys = {maker: load_pem_private_key((folder / f"{maker}.pem").read_bytes(), None) for maker in MAKERS}
        releases = [*given.old_release, *[THIS_RELEASE] * bool(given.seconds)]
        audit = Audit(cluster, record, keys, np.random.default_rng(seed), variant, releases)
        async with audit.phones.session:
            try:
                await audit.set_up()
                await asyncio.wait_for(audit.starve(), STALL_S)
                await audit.load_and_break(given.seconds, not given.on_time)
                await audit.read_everything()
                if given.seconds:
                    await audit.export()
                await audit.forget()
            except* (Stall, TimeoutError) as stalls:
                status = await cluster.command("status", "--json", check=False)
                nodes = await cluster.command("nodes", "list", "--json", check=False)
                record.add("stall", what=repr(stalls.exceptions), cluster_status=status, nodes=nodes)
                if audit.phones.uploads and not audit.is_reading:
                    await audit.read_after_a_stall()


def run(folder, variant, seed, seconds, namespaces, more=()):
    """Records one run in a process of its own, and returns the checker's report."""
    inner = [
        "--variants",
        variant,
        "--seeds",
        str(seed),
        "--seconds",
        str(seconds),
        "--record-in",
        str(folder),
        *more,
    ]
    command = [sys.executable, "-m", "tests.audit.run", *inner]
    # The shell is process 1 there, and reaps the etcd of a killed node.
    command = (
        [*UNSHARE, "sh", "-c", '"$@"; exit $?', "sh", *command] if namespaces else [*command, "--loopback"]
    )
    limit_s = DRILL_LIMIT_S + STALL_S if variant in DRILLS else seconds + RUN_LIMIT_S
    ending = run_within(command, limit_s)
    try:
        report = judge(folder)
    except Exception:  # a broken build may leave a record of any shape, and the other runs still count
        report = Report()
        report.require(False, "progress", "the record could not be judged:", traceback.format_exc(-3))
    report.require(not ending, "progress", "the audit itself failed, with", ending)
    return report


def keep_failure(folder, report, under=FAILED_RUNS):
    """Moves a failed run's record and logs to a lasting place, with all its violations. Returns the place."""
    (folder / "violations.txt").write_text("".join(f"{name}: {text}\n" for name, text in report.violations))
    under.mkdir(parents=True, exist_ok=True)
    return Path(shutil.move(folder, under / f"{datetime.now():%Y%m%d-%H%M%S}-{folder.name}"))


def run_within(command, limit_s):
    """The exit status, or words if the command and all that it started had to be ended."""
    environment = os.environ | {"OMP_NUM_THREADS": "1"}
    with psutil.Popen(command, cwd=Path(__file__).parents[2], env=environment) as process:
        try:
            return process.wait(limit_s)
        except psutil.TimeoutExpired:
            for member in [process, *process.children(recursive=True)]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    member.kill()
            return f"no end in {limit_s:.0f} s"


def judge(folder):
    events, data = load(folder / "record")
    return check_drill(folder / "record") if events[0]["op"] == "drill" else check(events, data)


def summarise(report, **about):
    shown = Counter()
    for name, text in report.violations if "runs" not in about else []:
        shown[name] += 1
        if shown[name] <= SHOWN_OF_EACH:
            print(f"{name}: {text}")
    faults = sum(count for name, count in report.seen.items() if name.startswith("fault "))
    about |= {"violations": len(report.violations), "faults": faults}
    about |= Counter(f"violations of {name}" for name, _ in report.violations)
    print(json.dumps(about | dict(sorted(report.seen.items()))), flush=True)
    return bool(report.violations)


def run_and_summarise(variant, seed, releases, given):
    folder = Path(tempfile.mkdtemp(prefix=f"layerfold-audit-{variant}-{seed}-"))
    more = [f"--cluster={given.cluster.resolve()}"] if given.cluster else []
    more += ["--old-release", *(str(path.resolve()) for path in releases)] * bool(releases)
    more += ["--on-time"] * given.on_time
    began = time.monotonic()
    report = run(folder, variant, seed, given.seconds, not given.loopback, more)
    failed = summarise(report, variant=variant, seed=seed, took_s=round(time.monotonic() - began))
    if failed:
        folder = keep_failure(folder, report)
    if failed or given.keep:
        print(f"The record and logs are in {folder}", flush=True)
    else:
        shutil.rmtree(folder)
    return report


def add_up(reports):
    total = Report()
    for report in reports:
        total.violations += report.violations
        total.seen.update(report.seen)
    total.seen[LONGEST_GAP] = max(report.seen[LONGEST_GAP] for report in reports)
    return total


def planned(given):
    """Each run's variant, seed and old releases. There is an upgrade from each of those."""
    names = given.variants or (["lean"] if given.cluster else [*VARIANTS, *DRILLS])
    for name, seed in itertools.product(names, given.seeds):
        each = [[release] for release in given.old_release] if "upgrade" in name else [given.old_release]
        if (
            name == "busy-upgrade"
        ):  # Of an update with no answer, the audit cannot tell which release scaled it.
            each = [releases for releases in each if has_grid(*releases)]
        if name == "full" and given.loopback:
            print("Full disks are left out, as they need namespaces.", file=sys.stderr)
        else:
            yield from ((name, seed, releases) for releases in each)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--variants", nargs="+", choices=[*VARIANTS, *DRILLS])
    parser.add_argument("--jobs", type=int, default=1, help="runs at a time")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument(
        "--seconds", type=float, default=240, help="at least; 0 is the test suite's short run"
    )
    parser.add_argument("--loopback", action="store_true", help="no namespaces, and so no partitions")
    parser.add_argument(
        "--old-release",
        type=Path,
        nargs="+",
        default=[],
        metavar="FOLDER",
        help="built checkouts of earlier releases, whose phones take part",
    )
    parser.add_argument("--on-time", action="store_true", help="stop at --seconds, though faults are left")
    parser.add_argument(
        "--cluster",
        type=Path,
        metavar="operator.toml",
        help="use this new, running cluster, and inject nothing",
    )
    parser.add_argument("--keep", action="store_true", help="keep the record and logs of a run that passes")
    parser.add_argument("--check", type=Path, metavar="FOLDER", help="only check a kept run again")
    parser.add_argument("--record-in", type=Path, help=argparse.SUPPRESS)
    given = parser.parse_args()
    if given.record_in:
        logging.getLogger("asyncio").addFilter(is_no_reset)
        if not given.loopback:
            # Linux shares a busy machine among sessions, and each server has its own.
            os.setsid()
        name, seed = given.variants[0], given.seeds[0]
        if name in DRILLS:
            return asyncio.run(record_drill(given.record_in, name, seed, given))
        return asyncio.run(record_run(given.record_in, VARIANTS[name], seed, given))
    if given.check:
        return int(summarise(judge(given.check)))
    given.loopback |= bool(given.cluster)
    if not given.loopback and (reason := why_no_partitions()):
        print(f"Partitions are left out: {reason}", file=sys.stderr)
        given.loopback = True
    with ProcessPoolExecutor(given.jobs) as pool:
        runs = [pool.submit(run_and_summarise, *one, given) for one in planned(given)]
    reports = [one.result() for one in runs]
    return int(summarise(add_up(reports), runs=len(reports)) if reports[1:] else bool(reports[0].violations))


if __name__ == "__main__":
    sys.exit(main())
