"""Plain, private and masked models through faults, restores, rescues and adoptions, with its own checker.

Its short labels name promises of 0.7.0. It was not tried on planted faults.
"""

import argparse, asyncio, contextlib, hashlib, json, random, shutil, sys
from collections import Counter, defaultdict
import mrig as rig
from mrig import now, say, LayerfoldError, np, tokens, Invitation, Profile
from layerfold.operator.client import OperatorClient
from layerfold.operator import score_report
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.scores import Score, BASE, GUEST
from layerfold.protocol.weights import decode_manifest
from layerfold.client.body import Body, Piece

p = argparse.ArgumentParser()
for k, v in dict(seed=1, seconds=300, rate=14, every=70, aggs=2, keep_versions=0).items():
    p.add_argument("--" + k, type=int, default=v)
p.add_argument("--disasters", default="restore,rescue,oldrescue")
p.add_argument("--models", default="default,priv,mask,both")
p.add_argument("--faults", default="akill,akill,afreeze,skill,sfreeze,swipe,hkill,power")
p.add_argument("--overload", action="store_true")
p.add_argument("--keep", action="store_true")
p.add_argument("--public", action="store_true")
p.add_argument("--ops", default="compare,compare,compare,guest,guest,adopt,revert")
o = p.parse_args()
rng = random.Random(o.seed)
R = rig.ROUNDS | {"goal": 36, "quorum": 4, "deadline_s": 15, "quorum_wait_s": 3, "max_maker_share": 1}
if o.overload:
    R |= {"invite_s": 8, "goal": 90, "return_rate": 0.8}
B = {
    "privacy.epsilon": 50,
    "privacy.rounds": 400,
    "privacy.turns": 100,
    "privacy.layers": 2,
    "simulated_phones": "true",
}
NP = {k: v for k, v in R.items() if k != "privacy"}
KINDS = {
    "default": R,
    "plain": R,
    "priv": NP | B,
    "mask": R | {"masks.bits": 12},
    "both": NP | B | {"masks.bits": 12},
}
if o.public:
    B = {
        "privacy.epsilon": 50,
        "privacy.rounds": 24,
        "privacy.turns": 2,
        "privacy.layers": 2,
        "deadline_s": 8,
        "quorum_wait_s": 1,
    }
    KINDS |= {
        "priv": NP | B | {"goal": 85, "fleet": 540},
        "both": NP | B | {"goal": 250, "fleet": 1560, "masks.bits": 12, "deadline_s": 12},
    }
MODELS = o.models.split(",")
PRIV = {"priv", "both"}
MASK = {"mask", "both"}


def ident(m):
    return hashlib.sha256(
        " ".join(f.name.rpartition(".")[2] for f in m.layer_files("average")).encode()
    ).hexdigest()[:10]


def q(i):
    return 3 + int(i, 16) % 1000 / 2500


n = Counter()
alarms = Counter()


def alarm(kind, *w):
    alarms[kind] += 1
    if alarms[kind] < 7:
        say("ALARM", kind, *w)


class S:
    def __init__(s, c):
        s.c, s.tasks, s.ups, s.over, s.calm = c, set(), [], False, False
        s.seen = defaultdict(dict)
        s.high = Counter()
        s.rho = Counter()
        s.lists = {}
        s.W = {}
        s.ids = {}
        s.lost = defaultdict(list)
        s.harm = {}
        s.lock = asyncio.Lock()
        s.oplock = asyncio.Lock()
        s.down = False
        s.era = 0
        s.adopted = set()
        s.eps = Counter()
        s.checked = set()
        s.byphone = {}
        s.settled = defaultdict(lambda: True)
        s.last_pub = {}

    def op(s, m, token=None, pat=8):
        return OperatorClient(
            [rng.choice(s.c.urls)] if pat < 8 else s.c.urls,
            token or s.c.operator_token,
            None,
            patience_s=pat,
            model=m,
        )

    def spawn(s, w):
        s.tasks.add(t := asyncio.create_task(w))
        t.add_done_callback(s.tasks.discard)
        t.add_done_callback(
            lambda t: t.cancelled() or not t.exception() or alarm("task", repr(t.exception()))
        )

    async def phone(s):
        m, maker, name = rng.choice(MODELS), rng.choice("ab"), f"p{rng.randrange(2500)}"
        if o.public:
            m = rng.choices(MODELS, [{"priv": 4, "both": 10}.get(x, 1) for x in MODELS])[0]
            name = f"p{rng.randrange(KINDS[m].get('fleet', 5000) // 2)}"
        async with s.c.phone(maker, name, masked=m in MASK, is_required=True) as cl:
            floor = s.high[m]
            try:
                inv = await cl.check_in(Profile(budget=2), [m])
            except LayerfoldError as e:
                n["ci " + type(e).__name__] += 1
                return
            if not isinstance(inv, Invitation):
                n["come_back"] += 1
                return
            if inv.base.version < floor:
                alarm("V1", m, inv.base.version, floor)
            if bool(inv.budget) != (m in PRIV) or bool(inv.terms) != (m in MASK):
                alarm("kind", m, inv.budget, inv.terms)
            if rng.random() < 0.08:
                return
            seed = next(s.c._numbers)
            sc = {BASE: Score(3 + rng.gauss(0, 0.01), 0.2, 0.3)}
            try:
                for ref in inv.compare.versions if inv.compare else ():
                    try:
                        man = decode_manifest(await s.op(m).file(ref.manifest, inv.base.model))
                        await s.op(m).file(
                            rng.choice(man.layer_files(inv.compare.precision)).name, inv.base.model
                        )
                    except Refusal as e:
                        if e.reason.final and (await s.op(m).version()).version < inv.round:
                            alarm("compared file", m, inv.round, ref.manifest, e)
                        raise
                    s.ids[ref.manifest] = ident(man)
                    sc[ref.version] = Score(q(ident(man)) + rng.gauss(0, 0.002), 0.2, 0.3)
                layers = inv.private_layers or (0, 1)
                body = await cl.encode(inv, {l: rig.delta(seed, l) for l in layers}, 50, sc)
            except LayerfoldError as e:
                n["enc " + type(e).__name__ + str(e)[:30].translate(str.maketrans("", "", "0123456789"))] += 1
                return
            up = dict(
                m=m,
                maker=maker,
                name=name,
                round=inv.round,
                seed=seed,
                inv=inv,
                body=body,
                got=None,
                final=None,
                cmp=bool(inv.compare),
                t=now(),
            )
            s.ups.append(up)
            s.byphone.setdefault((m, inv.round, maker, name), []).append(up)
            await asyncio.sleep(rng.uniform(15, 50) if rng.random() < 0.04 else 0)
            for _ in range(6):
                if await s.send(cl, up):
                    break
                await asyncio.sleep(2)
            if rng.random() < 0.15:
                await asyncio.sleep(rng.uniform(0, 40))
                await s.send(cl, up)

    def is_lost(s, up):
        return any(a <= up["round"] <= b for a, b in s.lost[up["m"]])

    async def send(s, cl, up):
        w = (up["m"], up["round"], up["maker"], up["name"])
        try:
            r = await cl.upload(up["inv"], up["body"])
        except Refusal as e:
            why = e.reason.value
            n[why] += 1
            if why == "no_longer_known":
                if not s.is_lost(up):
                    alarm("nlk", w, e)
                return True
            if e.reason.final:
                if up["got"]:
                    alarm("C2", w, why, e, s.is_lost(up))
                if why not in ("stale", "conflict"):
                    alarm("odd", w, why, e)
                up["final"] = why
                return True
            return
        except LayerfoldError as e:
            n["up " + type(e).__name__] += 1
            up["err"] = str(e)
            return
        if up["final"]:
            alarm("C2b", w, up["final"])
        if up["got"] and up["got"] != r:
            alarm("C5", w)
        n["receipts"] += not up["got"]
        up["got"] = r
        return True

    async def fleet(s):
        while not s.calm:
            if len(s.tasks) < 300 and not s.down:
                s.spawn(s.phone())
            await asyncio.sleep(rng.expovariate(o.rate))

    async def weights(s, m, man):
        out = []
        for l in man.layers:
            if l.float32.name not in s.W:
                d = await s.op(m).file(l.float32.name, man.model or "")
                s.W[l.float32.name] = np.frombuffer(
                    d, "<f4", offset=8 + int.from_bytes(d[:8], "little")
                ).astype("f8")
            out.append(s.W[l.float32.name])
        return out

    async def harvest(s, m):
        op, floor = s.op(m), s.high[m]
        ref = await op.version()
        if ref.version < floor:
            alarm("V1 latest", m, ref.version, floor)
        s.high[m] = max(s.high[m], ref.version)
        todo, name = [], ref.manifest
        while name:
            v = int(name[1 : name.index("-")])
            if v in s.seen[m]:
                if s.seen[m][v][0] != name:
                    alarm("B2", m, v)
                break
            man = decode_manifest(await op.file(name, ref.model))
            todo.append((v, name, man))
            name = man.previous
        for v, name, man in reversed(todo):
            lists = []
            if man.round:
                for maker in "ab":
                    lists += await s.op(m, tokens.sign(s.c.maker_keys[maker], "maker", maker=maker)).receipts(
                        v
                    )
            with contextlib.suppress(Refusal):
                await s.weights(m, man)
            res = None
            if man.round and man.round.scores:
                with contextlib.suppress(Refusal):
                    import msgspec
                    from layerfold.protocol.scores import RoundScores

                    res = msgspec.json.decode(
                        await op.file(man.round.scores.name, ref.model), type=RoundScores
                    ).compared
            if v in s.seen[m]:
                continue
            s.seen[m][v] = name, man
            s.ids[name] = ident(man)
            s.last_pub[m] = now()
            n["versions"] += 1
            s.judge(m, v, man, lists)
        st = await op.status(0)
        if st.comparison and st.comparison.verdict:
            s.result(m, st.comparison)

    def judge(s, m, v, man, lists):
        rho = man.privacy.rho if man.privacy else 0
        if man.round:
            if rho < s.rho[m] * (1 - 1e-9):
                alarm("P2", m, v, rho, s.rho[m])
            s.rho[m] = max(s.rho[m], rho)
            s.eps[m] = max(s.eps[m], man.privacy.epsilon if man.privacy else 0)
        if not man.round:
            return
        s.lists[m, v] = L = {(r.maker, r.phone): r for r in lists}
        if len(L) != len(lists) or len(L) != man.round.phones:
            alarm("C14", m, v)
        prev = s.seen[m].get(v - 1, (0, None))[1]
        back = man.reverted_to is not None or man.taken_from
        if o.public and m in PRIV:
            say(
                m,
                v,
                "phones",
                len(L),
                [x.applied for x in man.round.layers],
                "ended",
                man.round.ended,
                "back",
                bool(back),
                "place",
                man.privacy.rounds,
                round(man.privacy.epsilon, 2),
            )
        if L and not back and not s.calm and not any(x.applied for x in man.round.layers):
            alarm("C12", m, v, len(L), man.round.ended)
        if m in PRIV and man.privacy.period:
            for back_v in range(v - 1, v - man.privacy.period.gap, -1):
                old = s.seen[m].get(back_v, (0, None))[1]
                if (
                    old
                    and old.round
                    and old.privacy.period == man.privacy.period
                    and L.keys() & s.lists[m, back_v].keys()
                    and any(l.applied for l in old.round.layers)
                    and any(l.applied for l in man.round.layers)
                ):
                    alarm("P8", m, v, back_v)
        for i, out in enumerate(man.round.layers):
            own = [k for k, r in L.items() if i in [x.layer for x in r.layers]]
            if out.phones != len(own) or out.lost:
                alarm("V4", m, v, i, out)
            per = Counter(k[0] for k in own)
            for d in out.dropped or ():
                n["dropped " + d.why] += d.phones
                if d.why != "too_small" or per[d.maker] >= 10:
                    alarm("dropped", m, v, i, d, per)
            if (
                not back
                and not (o.public and s.calm)
                and m in MASK
                and out.opened + sum(d.phones for d in out.dropped or ()) != len(own)
            ):
                alarm("opened", m, v, i, out.opened, out.dropped, per)
            if not back and out.applied != (out.toward_quorum >= man.round.quorum):
                alarm("B3", m, v, i, out)
            if prev and not back and not out.applied and prev.layers[i].float32 != man.layers[i].float32:
                alarm("C11", m, v, i)
            if (
                prev
                and out.applied
                and m not in PRIV
                and all(x.layers[i].float32.name in s.W for x in (prev, man))
            ):
                step = s.W[man.layers[i].float32.name] - s.W[prev.layers[i].float32.name]
                ups = [u for k in own for u in s.byphone.get((m, v, *k), ())]
                basis = np.array([rig.delta(u["seed"], i) for u in ups]).T.astype("f8")
                parts = np.linalg.lstsq(basis, step, rcond=None)[0]
                rest = np.linalg.norm(step - basis @ parts) / np.linalg.norm(step)
                k = int((parts > parts.max() / 10).sum())
                n["sums"] += 1
                if k != out.toward_quorum or rest > 0.1:
                    alarm("B1 sum", m, v, i, k, out.toward_quorum, rest)
        if (
            man.reverted_to is not None
            and man.reverted_to in s.seen[m]
            and ident(man) != ident(s.seen[m][man.reverted_to][1])
        ):
            alarm("V10", m, v)
        if man.taken_from:
            src = s.seen[(man.taken_from.model or "default").partition(".")[0]].get(man.taken_from.version)
            n["adoptions"] += 1
            if src and (ident(src[1]) != ident(man) or (src[1].privacy and rho < src[1].privacy.rho)):
                alarm("N8", m, v)

    def result(s, m, r):
        a = r.comparison
        if (
            (m, a.round) in s.checked
            or not r.makers
            or not all(x.manifest in s.ids for x in (a.candidate, a.against))
        ):
            return
        s.checked.add((m, a.round))
        ic, ia = s.ids[a.candidate.manifest], s.ids[a.against.manifest]
        true = q(ic) - q(ia)
        n["results"] += 1
        for maker, f in r.makers.items():
            if abs(f.loss.mean - true) > 2.5 * f.loss.margin + 0.004:
                alarm("P23", m, a.round, maker, f.loss, true)
            lean = r.leaning_of(maker)
            if ic != ia and lean == "worse":
                s.harm.setdefault(ic, (m, a.round, now(), ia))
            if ic != ia and lean == "better" and not (a.against.version == 0 and a.against.model != GUEST):
                s.harm.setdefault(ia, (m, a.round, now(), ic))

    async def audit(s):
        while not s.calm:
            for m in MODELS:
                if s.down:
                    break
                async with s.lock:
                    try:
                        await s.harvest(m)
                    except Refusal as e:
                        if e.reason.final:
                            alarm("harvest", m, e)
                    except LayerfoldError:
                        n["harvest failed"] += 1
            await asyncio.sleep(1)

    async def ask_verdict(s, m, v, man):
        era, why = s.era, s.harm.get(ident(man))
        if not why:
            return
        try:
            op = s.op(m, pat=5)
            await op.version(v)
            res, sh = await op.comparisons(v), await op.shipping()
            await op.version(v)
        except LayerfoldError:
            n["verdict unavailable"] += 1
            return
        n["verdicts asked"] += 1
        if era == s.era and not s.down and not score_report.doubt(res, sh, v, True):
            alarm(
                "V11",
                m,
                v,
                ident(man),
                why,
                [(r.comparison.round, r.comparison.pair, r.verdict, r.unreadable) for r in res],
            )

    def harmed(s):
        return [
            (m, v, man)
            for m in MODELS
            for v, (_, man) in s.seen[m].items()
            if ident(man) in s.harm and not any(a <= v <= b for a, b in s.lost[m])
        ]

    async def verdicts(s):
        while not s.calm:
            if (c := s.harmed()) and not s.down:
                s.spawn(s.ask_verdict(*rng.choice(c)))
            await asyncio.sleep(0.7)

    def some(s, m):
        return rng.choice(
            [v for v in s.seen[m] if not any(a <= v <= b for a, b in s.lost[m])][
                -(o.keep_versions - 1 if o.keep_versions else 8) :
            ]
            or [0]
        )

    async def operate(s):
        while not s.calm:
            await asyncio.sleep(rng.uniform(1, 4))
            m, other = rng.sample(MODELS, 2)
            what = rng.choice(o.ops.split(","))
            if what == "adopt" and m in PRIV and rng.random() < 0.5:
                continue
            async with s.oplock:
                pair = [s.some(m), s.some(m) if what == "compare" else f"{other}:{s.some(other)}"]
                if what in ("compare", "guest"):
                    rng.shuffle(pair)
                    words = ["compare", pair[0], "--against", pair[1]]
                elif what == "adopt":
                    words = ["adopt", pair[1], "--yes", "--without-privacy", "--wait", 40]
                    s.adopted.add(m)
                else:
                    words = ["revert", pair[0], "--yes", "--wait", 40]
                code, text = await s.c.command(*words, "--name", m, check=False)
                n[f"{what} {code}"] += 1
                if code and not any(x in text for x in ("has a comparison", "name two", "past retention")):
                    say(m, words, code, text[-260:])

    async def faults(s):
        c, due = s.c, now() + o.every
        while not s.calm:
            await asyncio.sleep(rng.uniform(4, 10))
            if now() > due and o.disasters != "none":
                await s.disaster(rng.choice(o.disasters.split(",")))
                due = now() + o.every
                continue
            what = rng.choice(o.faults.split(","))
            L = rng.choice((1, 3, 8, 20))
            nodes = (
                c.storage + c.aggregators
                if what == "power"
                else [rng.choice({"a": c.aggregators, "s": c.storage, "h": c.holders}[what[0]])]
            )
            say(what, nodes[0].name, L)
            n["faults"] += 1
            if what.endswith("freeze"):
                nodes[0].pause()
                await asyncio.sleep(L)
                nodes[0].resume()
            elif what == "slow":
                for _ in range(L):
                    [x.pause() for x in c.storage]
                    await asyncio.sleep(1.5)
                    [x.resume() for x in c.storage]
                    await asyncio.sleep(0.15)
            else:
                await asyncio.gather(*(x.kill() for x in nodes))
                if what == "swipe":
                    shutil.rmtree(nodes[0].data_dir)
                await asyncio.sleep(1 if what == "power" else L)
                await asyncio.gather(*(x.start() for x in nodes))
            await asyncio.gather(*(x.ready() for x in nodes))

    def published(s, m):
        vs = [s.high[m]]
        for a in s.c.aggregators:
            for line in a.log_path.read_text(errors="replace").splitlines():
                if (
                    '"published"' in line
                    and (e := json.loads(line)).get("event") == "published"
                    and e.get("model", "default") == m
                ):
                    vs.append(e["version"])
        return max(vs)

    async def harvest_all(s):
        for m in MODELS:

            async def one():
                await s.harvest(m)
                return True

            await rig.within(40, one)

    async def disaster(s, kind):
        c = s.c
        say("DISASTER", kind)
        n[kind] += 1
        keeper, *rest = rng.sample(c.storage, 3)
        t0 = now()
        if kind == "restore":
            async with s.lock:
                await s.harvest_all()
            sure, t0 = dict(s.high), now()
            s.adopted.clear() if not s.oplock.locked() else 0
            await c.command("backup", c.directory / "backups")
            await asyncio.sleep(rng.uniform(0, 20))
        if kind == "oldrescue":
            async with s.lock:
                await s.harvest_all()
            sure, t0 = dict(s.high), now()
            await asyncio.sleep(3)
            await keeper.kill()
            await asyncio.sleep(rng.uniform(3, 15))
        async with s.oplock, s.lock:
            await s.harvest_all()
            if kind == "rescue":
                sure, t0 = dict(s.high), now()
                await asyncio.sleep(rng.uniform(1, 3))
            s.down = True
            s.era += 1
            await asyncio.gather(*(x.kill() for x in c.storage + c.aggregators))
            last = {m: s.published(m) for m in MODELS}
            for m in MODELS:
                s.lost[m].append((sure[m] + 1, last[m] + 2))
            s.harm = {k: w for k, w in s.harm.items() if w[2] < t0}
            for x in c.storage if kind == "restore" else rest:
                shutil.rmtree(x.data_dir)
            await asyncio.gather(*(x.start() for x in c.storage + c.aggregators))
            if kind == "restore":
                await asyncio.gather(*(x.ready() for x in c.storage))
                said = await c.command("restore", c.directory / "backups")
            else:
                said = await c.command("nodes", "declare-lost", *(x.name for x in rest))
            await asyncio.sleep(2)
            await asyncio.gather(*(x.start() for x in c.aggregators))
            await asyncio.gather(*(x.ready() for x in c.aggregators))
            if rng.random() < 0.5:
                await asyncio.gather(*(x.kill() for x in c.holders))
                await asyncio.gather(*(x.start() for x in c.holders))
            for m in MODELS:
                pre = rng.choice(
                    [
                        [],
                        ["end-round", "--yes"],
                        ["revert", s.some(m), "--yes", "--wait", 20],
                        ["compare", s.some(m), "--against", 0],
                        ["settings", "--set", f"goal={rng.choice((30, 40))}"],
                    ]
                )
                if pre:
                    say("pre", m, pre, str(await c.command(*pre, "--name", m, check=False))[:160])
                words = [
                    "resume",
                    "--name",
                    m,
                    "--last-version",
                    last[m],
                    *([] if m in PRIV else ["--without-privacy"]),
                    *([] if m in MASK else ["--without-masks"]),
                ]
                spent = ["--spent", s.eps[m] + 1e-6 + 0.3]
                code, text = await c.command(
                    *words, *(spent if m in s.adopted and s.eps[m] else []), check=False
                )
                if code and "--spent" in text:
                    code, text = await c.command(*words, *spent, check=False)
                if code:
                    alarm("resume", m, text)
                s.last_pub[m] = now()
                if o.keep_versions:
                    await c.command("retention", "--name", m, "--versions", o.keep_versions, "--yes")
            s.down = False
            say("resumed", last)
        for one in s.harmed()[-40:]:
            await s.ask_verdict(*one)

    async def stalls(s):
        while not s.calm:
            await asyncio.sleep(5)
            for m in MODELS:
                if not s.down and now() - s.last_pub.get(m, now()) > 75:
                    s.last_pub[m] = now()
                    with contextlib.suppress(LayerfoldError):
                        alarm("stall", m, await s.c.words(m))

    async def run(s):
        for m in MODELS:
            await s.c.load(KINDS[m], None if m == "default" else m, layers=2)
        for m in MODELS if o.keep_versions else ():
            await s.c.command("retention", "--name", m, "--versions", o.keep_versions, "--yes")
        loops = [
            asyncio.create_task(x)
            for x in (s.fleet(), s.audit(), s.operate(), s.faults(), s.verdicts(), s.stalls())
        ]
        done, _ = await asyncio.wait(loops, timeout=o.seconds, return_when="FIRST_EXCEPTION")
        s.calm = True
        await asyncio.gather(*loops)
        await asyncio.wait([*s.tasks, loops[0]], timeout=60)
        for m in MODELS:
            v = (await s.op(m).version()).version
            await s.op(m).end_round(v + 1)
            if not await s.c.published(v + 1, 60, m):
                alarm("C16", m, await s.c.words(m))
        await s.harvest_all()
        room = asyncio.Semaphore(30)

        async def last(up):
            if up["round"] > s.high[up["m"]]:
                return
            async with room, s.c.phone(up["maker"], up["name"], masked=up["m"] in MASK) as cl:
                if not await s.send(cl, up):
                    alarm("no last word", up["m"], up["round"], s.is_lost(up), bool(up["got"]), up.get("err"))
            L = s.lists.get((up["m"], up["round"]))
            r = L and L.get((up["maker"], up["name"]))
            if up["got"] and (L is not None or not s.is_lost(up)):
                n["listed"] += 1
                if not r or r.digest not in (up["got"].digest, up["got"].blinded):
                    alarm("B1", up["m"], up["round"], s.is_lost(up))

        await asyncio.gather(*map(last, s.ups))
        for x in s.c.nodes:
            for line in x.log_path.read_text(errors="replace").splitlines():
                if '"level": "error"' in line or '"level": "critical"' in line:
                    alarm("log " + line.split('"event": "')[-1][:25], x.name, line[-700:])
        say(dict(sorted(n.items())))
        say("alarms", dict(alarms))


async def case(folder, _):
    more = {"max_open_uploads": 6} if o.overload else {}
    more |= {"proxy_ends_tls": True} if o.public else {}
    async with rig.Cluster(
        folder, holders=5, aggregators=o.aggs, storage=3, aggregator_settings={"threads": 1} | more
    ) as c:
        say(folder)
        await S(c).run()
    return bool(alarms), "done"


rig.main(case, o.seconds + 400)
