"""Two masked models and a plain one, under load and faults, judged with no server's or phone's secrets.

Every delta points its own way, and a layer has far more values than phones. So least squares finds how much
of each phone a published step holds.
"""

import asyncio
import json
import subprocess
import sys
import tomllib
from collections import Counter, defaultdict

import numpy as np
import tomli_w

from tests.audit import formats
from tests.audit.drills.drill import MAKERS, PATIENT, Drill, one
from tests.audit.faults import Stall
from tests.audit.operating import options

MODELS = {"default": True, "de": True, "fr": False}
"""Whether each is masked."""
SHARES = dict(zip(MAKERS, (0.5, 0.42, 0.08), strict=True))
"""The last seldom fills a bucket."""
HOLDERS = [*MAKERS, "dune", "echo"]
LAYERS = [1, 4, 5]
LEAST_PHONES, QUORUM = 10, 12
ROUNDS = {"goal": 36, "quorum": QUORUM, "deadline_s": 8, "phone_s": 2, "return_rate": 0.7}
ROUNDS |= {"privacy": "off", "learning.optimiser": "mean", "recipe.wire": "float32"}
ROUNDING = 0.06
"""Of a masked phone's length, by `docs/masks.md`."""


def delta_of(seed, layer, size):
    rng = np.random.default_rng([seed, layer])
    return rng.standard_normal(size, formats.F32) * formats.F32(rng.choice([0.002, 0.004, 0.03]))


class Masks(Drill):
    async def run(self):
        await self.init(ROUNDS)
        await self.must("keys", "endorse", "root.pem")
        holders = await self.seat_holders()
        await self.must("settings", "--set", "masks.bits=12", "--yes")
        await self.must("end-round", "--yes")
        for name, is_masked in list(MODELS.items())[1:]:
            settings = PATIENT | ROUNDS | ({"masks.bits": 12} if is_masked else {})
            await self.must("init", "model.safetensors", "--name", name, *options(settings))
        async with asyncio.TaskGroup() as group:
            playing = group.create_task(self.play(holders))
            await self.break_things()
            playing.cancel()
        await self.must("pause")
        for name in MODELS:
            await self.must("end-round", "--yes", "--name", name)
            await self.read(name)
        self.record.add("finished")

    async def seat_holders(self):
        cluster = self.cluster
        self.holders = [cluster.new_node("holder") for _ in HOLDERS]
        await cluster.certs("--holder", ",".join(node.host for node in self.holders))
        await asyncio.gather(*(cluster.command("keys", "generate", f"seat-{name}.pem") for name in HOLDERS))
        pins = {name: [self.key(f"seat-{name}").public_key().public_bytes_raw().hex()] for name in HOLDERS}
        makers = {name: [str(cluster.folder / f"{name}.pem.pub")] for name in MAKERS}
        for name, node in zip(HOLDERS, self.holders, strict=True):
            (cluster.folder / f"seat-{name}.pem").rename(node.config.with_name("identity.key"))
            own = {"name": name, "holders": pins, "makers": makers}
            own["data_dir"] = str(cluster.folder / "data" / name)
            node.config.write_text(tomli_w.dumps(tomllib.loads(node.config.read_text()) | own))
            node.start()
            await self.must("holders", "add", name, node.url, *pins[name])
        return pins

    async def play(self, holders):
        given = {"urls": self.phones.urls, "root_key": self.phones.root_key, "holders": holders}
        given |= {"cluster": self.cluster_id}
        given |= {"folder": str(self.cluster.folder), "seed": int(self.rng.integers(2**62))}
        process = await asyncio.create_subprocess_exec(
            sys.executable,
            "-m",
            "tests.audit.drills.masking_phones",
            json.dumps(given),
            stdout=subprocess.PIPE,
        )
        try:
            async for line in process.stdout:
                self.record.add(**json.loads(line))
        except asyncio.CancelledError:
            process.kill()
            async for line in process.stdout:
                self.record.add(**json.loads(line))
            raise
        raise Stall("the phones crashed")

    async def break_things(self):
        cluster, faults = self.cluster, self.faults
        for name, choose, disk, is_held in (
            ("kill_aggregator", faults.aggregator, "empty", True),
            ("kill_holder", lambda: faults.some(self.holders, 1), None, True),
            ("empty_holders", lambda: faults.some(self.holders, 2), "empty", False),
            ("restart_all", lambda: cluster.nodes + self.holders, None, False),
            ("lose_at_a_receipt", lambda: faults.minority() + cluster.aggregators, "empty", False),
        ):
            await self.progress()
            await self.next_receipt("de")
            await faults.kill(nodes := choose(), disk)
            if is_held:
                await self.progress()
            faults.start(nodes)
            await faults.ready(cluster.nodes)
            self.record.add("healed", name=name)
        await self.progress()

    async def next_receipt(self, name):
        """Its round."""
        events, start, rounds = self.record.events, len(self.record.events), []

        async def has_come():
            rounds.extend(
                e["round"] for e in events[start:] if e["op"] == "acknowledged" and e["model"] == name
            )
            return rounds

        await self.faults.until(f"a receipt of {name}", has_come, pause_s=0.02)
        return max(rounds)

    async def progress(self):
        async def of(name):
            async def is_out():
                return (await self.get("versions/latest", name))["version"] >= number

            number = await self.next_receipt(name)
            await self.faults.until(f"version {number} of {name}", is_out)

        await asyncio.gather(*map(of, MODELS))

    async def get(self, route, name, maker=MAKERS[0]):
        request = "of_a_model", "GET", f"/v1/{route}?model={name}", self.phones.maker_tokens[maker]
        return (await self.phones.insist(self.phones.call, *request))["reply"]

    async def read(self, name):
        async def file(stored):
            path = "/".join(filter(None, ["/v1/files", latest.get("model", "").partition(".")[2], stored]))
            return (await self.phones.insist(self.phones.call, "file", "GET", path))["bytes"]

        latest = await self.get("versions/latest", name)
        for number in range(latest["version"] + 1):
            kept = await file((await self.get(f"versions/{number}", name))["manifest"])
            manifest = json.loads((self.record.folder / "bytes" / kept).read_bytes())
            lists = [await self.get(f"receipts/{number}", name, maker) for maker in MAKERS * bool(number)]
            self.record.add(
                "read",
                model=name,
                manifest=manifest,
                weights=[await file(layer["float32"]["name"]) for layer in manifest["layers"]],
                receipts=[receipt for own in lists for receipt in own],
            )

    @staticmethod
    def check(history, data, report):
        if not report.require(history.ops["finished"], "progress", "the drill did not end"):
            return
        report.seen.update(f"fault {event['name']}" for event in history.ops["healed"])
        sent = {place_of(event["model"], event): event for event in history.ops["sending"]}
        listed = Counter(place_of(e["model"], one) for e in history.ops["read"] for one in e["receipts"])
        for place, count in listed.items():
            report.require(count == 1 and place in sent, "exactly_once", place, "is listed", count, "times")
        for place in {place_of(event["model"], event) for event in history.ops["acknowledged"]}:
            report.seen["acknowledged"] += report.require(place in listed, "exactly_once", place, "is lost")
        counted = {phone for _, _, _, phone, _ in listed}
        for event in history.ops["refused"]:
            report.require(
                event["why"] == "stale" and event["phone"] not in counted, "no_contradiction", event
            )
        last = {}
        for version in history.ops["read"]:
            if before := last.get(version["model"]):
                check_round(before, version, sent, data, report)
            last[version["model"]] = version
        for name in MODELS:
            report.require(report.seen[f"steps of {name}"], "progress", "no step of", name)
            rounds = [e["manifest"]["round"] for e in history.ops["read"] if e["model"] == name][1:-1]
            idle = [r for r in rounds if r["phones"] and not any(layer["applied"] for layer in r["layers"])]
            report.require(not idle, "stays_open", name, idle)

    @staticmethod
    def corruptions():
        def applied_update(events):
            for version in (e for e in events if e["op"] == "read" and e["model"] == "de"):
                for receipt in version["receipts"]:
                    outcome = version["manifest"]["round"]["layers"][index := receipt["layers"][0]["layer"]]
                    if outcome["applied"] and receipt["maker"] not in [
                        d["maker"] for d in outcome["dropped"]
                    ]:
                        return version, index, one(events, "sending", digest=receipt["digest"])

        def scale_a_phone(events, data, factor):
            version, index, update = applied_update(events)
            layer = version["manifest"]["layout"]["layers"][index]
            before = events[events.index(version) - 1 :: -1]
            old, new = (weights_of(e, index, data) for e in (one(before, "read", model="de"), version))
            delta = delta_of(update["seed"], index, len(new))
            new = new + (factor - 1) * delta * ((new - old) @ delta) / (delta @ delta)
            tensors = {}
            for spec in layer["tensors"]:
                own, new = np.split(new, [np.prod(spec["shape"])])
                tensors[spec["name"]] = own.reshape(spec["shape"]).astype(formats.F32)
            data[version["weights"][index]] = formats.pack(tensors, {})

        def count_a_phone_twice(events, data):
            scale_a_phone(events, data, 2)

        def leave_a_phone_out(events, data):
            scale_a_phone(events, data, 0)

        def drop_an_honest_bucket(events, data):
            version, index, update = applied_update(events)
            dropped = {"maker": update["maker"], "why": "too_long", "phones": LEAST_PHONES}
            version["manifest"]["round"]["layers"][index]["dropped"].append(dropped)

        def count_in_another_model(events, data):
            one(events, "acknowledged", model="de")["model"] = "fr"

        yield from (("shares", count_a_phone_twice), ("shares", leave_a_phone_out))
        yield from (("buckets", drop_an_honest_bucket), ("exactly_once", count_in_another_model))


def place_of(model, update):
    return model, update["round"], update["maker"], update["phone"], update["digest"]


def weights_of(version, index, data):
    layer = version["manifest"]["layout"]["layers"][index]
    return formats.flat(formats.arrays_of(layer, data[version["weights"][index]])).astype(np.float64)


def check_round(before, after, sent, data, report):
    name, manifest, trainers = after["model"], after["manifest"], defaultdict(list)
    report.seen["versions"] += 1
    for receipt in after["receipts"]:
        if update := sent.get(place_of(name, receipt)):
            layers = sorted(entry["layer"] for entry in receipt["layers"])
            report.require(layers == update["layers"], "exactly_once", receipt, "is not", update)
            for entry in receipt["layers"]:
                trainers[entry["layer"]].append(update | {"weight": entry["weight"]})
    for index, stated in enumerate(manifest["round"]["layers"]):
        where, phones = f"{name} version {manifest['version']} layer {index}", trainers[index]
        counts = Counter(phone["maker"] for phone in phones)
        small = {maker: count for maker, count in counts.items() if MODELS[name] and count < LEAST_PHONES}
        dropped = sorted((each["maker"], each["why"], each["phones"]) for each in stated.get("dropped", []))
        # A layer with fewer than Q phones in all carries over whole, and none of its buckets is judged.
        due = [(maker, "too_small", count) for maker, count in sorted(small.items()) if len(phones) >= QUORUM]
        report.require(dropped == due, "buckets", where, "dropped", dropped, "of", counts)
        report.seen["buckets too small"] += len(due)
        kept = [phone for phone in phones if phone["maker"] not in small]
        step = weights_of(after, index, data) - weights_of(before, index, data)
        is_right = stated["applied"] == step.any() == (len(kept) >= QUORUM)
        if report.require(is_right, "quorum", where, len(kept), stated) and stated["applied"]:
            check_shares(where, index, step / stated["rate"], kept, stated["clip"], MODELS[name], report)
            report.seen[f"steps of {name}"] += 1


def check_shares(where, index, mean, phones, clip, is_masked, report):
    """Makers' credits are never served, so only the sum of their buckets' shares is known."""
    deltas = np.array([delta_of(phone["seed"], index, len(mean)) for phone in phones], float)
    norms = np.linalg.norm(deltas, axis=1)
    directions, clipped = (deltas / norms[:, None]).T, np.minimum(norms, clip)
    found, weights = np.linalg.lstsq(directions, mean)[0], np.array([phone["weight"] for phone in phones])
    due, error = clipped * weights / weights.sum(), ROUNDING if is_masked else 1e-3
    if is_masked:
        makers = np.array([phone["maker"] for phone in phones])
        buckets = [makers == maker for maker in set(makers)]
        shares = [found[own].sum() / clipped[own].mean() for own in buckets]
        for own, share in zip(buckets, shares, strict=True):
            due[own] = max(share / sum(shares), 0.05) * clipped[own].mean() / own.sum()
    rounding = error * np.linalg.norm(due)
    deviation = rounding / np.sqrt(len(mean) - len(phones))
    report.require((abs(found - due) <= 8 * deviation).all(), "shares", where, "has", (found / due).round(2))
    left = np.linalg.norm(mean - directions @ found)
    report.require(
        left <= 1.25 * rounding, "shares", where, "has", left / rounding, "roundings of no phone's"
    )
