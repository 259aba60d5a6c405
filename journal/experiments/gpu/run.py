"""One federated run. The product's own `Policy` sets prices, weights, clips and, unless fixed, the rates."""

import contextlib
import functools
import time
from unittest import mock

import evidence
import model as nn
import numpy as np
import product
import torch
from model import DEVICE, MATRICES, SHORT, T
from msgspec.structs import replace
from steps import SEARCH_STEPS, Directions
from text import Dealer

from layerfold.learning import probe, rates, steering, whitening
from layerfold.learning.cohort import Cohort
from layerfold.learning.policy import Policy
from layerfold.learning.state import initial_state
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.messages import Profile
from layerfold.protocol.pace import Probe
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.phones.population import MAKER_SHARES, MAKERS, Population, battery_costs

SHARES, PHONE_RATE, PUSHER = np.array(MAKER_SHARES), 3e-5, MAKER_SHARES.index(0.1)
OTHER_AVERAGES = 4, 2


def tensor(values, dtype=torch.float32):
    return torch.tensor(np.asarray(values), dtype=dtype).to(DEVICE)


def by_group(values):
    return values[:-1, None], values[-1:, None]


def dots(one, other):
    return torch.cat([(a * b).sum(1) for a, b in zip(one, other, strict=True)])


def short(values):
    return [float(f"{each:.2g}") for each in values.tolist()]


@functools.cache
def fleet(blocks, shuffled, recompute):
    """By phone: its maker's label, its real maker, its budget, its reach and its device class."""
    phones = Population(layers=blocks, shuffled=shuffled, recomputing=recompute).sample(40_000, 0)
    found = np.array(
        [
            (MAKERS.index(p.maker), p.true_maker, p.profile.budget, p.profile.reach, p.profile.device_class)
            for p in phones
        ]
    )
    if blocks < 24:  # A phone trains about a sixth of this model too.
        found[:, 2] = 1 + found[:, 2] // 6
    return found


def best(scores, budgets):
    return (scores >= scores.sort(1, descending=True)[0].gather(1, budgets - 1)) & scores.isfinite()


def chance_ratios(plain, ranked, luck, budgets):
    def chances(worth):
        scores = worth + luck
        falling = scores.sort(1, descending=True)[0]
        last, next_ = falling.gather(1, budgets - 1), falling.gather(1, budgets)
        return -torch.expm1(-torch.exp(worth - torch.where(scores >= last, next_, last)))

    return (chances(plain) / chances(ranked)).nan_to_num(1, 1)


def six_bits(shape, pair):
    """Blocks' matrices in groups of 64, on a grid with a random shift."""
    pair = [each.clone() for each in pair]
    for name in MATRICES:
        groups = shape.views(pair)[name].unflatten(-1, (-1, 64))
        least = groups.amin(-1, True)
        step = (groups.amax(-1, True) - least) / 63 + 1e-20
        least = least + (torch.rand_like(step) - 0.5) * step
        groups[:] = least + ((groups - least) / step).round().clamp(0, 63) * step
    return pair


class Run:
    def __init__(self, job, model, start, streams, held_out):
        self.job = job
        self.model = model
        self.shape = shape = model.shape
        self.layers = shape.blocks + 1
        self.start = start
        self.stream = torch.cat(streams)
        self.held_out = held_out[:: job.scored_one_in]
        self.dealer = Dealer([len(each) for each in streams], job)
        self.luck = torch.Generator(DEVICE).manual_seed(job.seed)
        self.w, self.last, *self.averages = ([each.clone() for each in start] for _ in range(5))
        self.trace = shape.zeros()
        self.mean = shape.zeros()
        self.directions = Directions(job, shape)
        self.layout = product.layout(shape)
        learning = LearningSettings(coverage_slope=job.slope, clip_factor=job.clip)
        quorum = min(20, max(2, job.phones // 50))
        self.settings = RoundSettings(goal=job.phones, quorum=quorum, learning=learning)
        self.state = initial_state(self.layout)
        self.done = 0
        self.named = {}
        self.anchors = None
        self.powers = nn.new(4, shape.blocks)
        self.evidence = []
        self.odds = tensor(job.odds)[:, None]

    def round(self):
        job = self.job
        known = fleet(self.shape.blocks, job.shuffled, job.recompute)
        phones = known[
            np.random.default_rng([job.seed, 0, self.done]).choice(len(known), job.phones, replace=False)
        ]
        starts = tensor(self.dealer.starts(phones[:, 1]), torch.long)
        batches = (
            self.stream[starts[:, None] + torch.arange(T + 1, device=DEVICE)].long().split(self.model.windows)
        )
        self.model.load(self.download())
        if job.choice == "lean":
            self.step_on_some(batches)
            return
        if job.choice == "all":
            halves = self.shape.zeros(), self.shape.zeros()
            for index, batch in enumerate(batches):
                self.model.run(batch)
                nn.add_all(self.model, halves[index % 2])
            self.step_on_all(*halves)
            return
        policy = Policy(self.state, self.layout, self.settings)
        means, cohort = self.uploads(policy, phones, batches)
        counts = np.bincount(cohort.layer, minlength=self.layers)
        if job.evidence:
            self.evidence.append(evidence.of(policy, cohort))
        self.state = policy.advance(
            cohort, self.step(means, counts, None if job.rate else policy.rules(cohort))
        )
        for concern in () if job.rate else policy.concerns():
            key = f"{concern.maker} {concern.kind}"
            self.named[key] = self.named.get(key, 0) + 1

    def step_on_some(self, batches):
        """Each layer gets its own random part of the phones, with no delta made for any one of them."""
        model, sums, counts = self.model, self.shape.zeros(), nn.new(self.layers)
        for batch in batches:
            model.run(batch)
            chosen = torch.rand(self.layers, len(batch), device=DEVICE, generator=self.luck) < self.odds
            nn.add_some(model, sums, chosen.split([self.shape.blocks, 1]))
            counts += chosen.sum(1)
        means = [each / count for each, count in zip(sums, by_group(counts.clamp(min=1)), strict=True)]
        self.step(means, self.job.phones * np.array(self.job.odds))

    def step_on_all(self, one, other):
        """From the sums of two halves of the phones."""
        if self.job.measure and self.done:
            self.powers += self.directions.signal_and_noise(one[0], other[0])
        means = [(a + b) / self.job.phones for a, b in zip(one, other, strict=True)]
        self.step(means, np.full(self.layers, self.job.phones))

    def download(self):
        job, given = self.job, self.w
        if job.ahead:
            given = [w.lerp(last, -job.ahead) for w, last in zip(given, self.last, strict=True)]
        if job.toward:
            given = [w.lerp(mean, job.toward) for w, mean in zip(given, self.averages[0], strict=True)]
        return six_bits(self.shape, given) if job.codes else given

    def worths(self, policy, maker, reach):
        """By phone and layer: the price's opposite."""
        prices = np.array([policy.prices(name, None, (), False) for name in MAKERS])
        prices += [*battery_costs(self.shape.blocks), 0]
        if self.job.odds:
            prices[:] = -np.log(np.maximum(self.job.odds, 1e-30))
        is_reached = torch.arange(self.layers, device=DEVICE) >= reach[:, None]
        return torch.where(is_reached, -tensor(prices)[maker], -torch.inf)

    def pushed(self, group):
        trace = self.trace[group]
        if not self.job.push_swings:
            return trace
        same = torch.Generator(DEVICE).manual_seed(self.job.seed)
        return (-1) ** self.done * torch.randn(trace.shape, device=DEVICE, generator=same)

    def probes(self):
        """For each group: a row of sampled signs for each layer's trace, then one for its recent sample."""
        found, recent = [], (self.mean, self.directions.recent)
        kinds = [
            self.state.paces[i].probe.seed[0] if i in self.state.paces else 0 for i in range(self.layers)
        ]
        for group, (size, kind) in enumerate(
            zip(self.shape.sizes, by_group(tensor(kinds, torch.bool)), strict=True)
        ):
            parts = torch.arange(probe.RUNS, device=DEVICE) + torch.rand(
                probe.RUNS, device=DEVICE, generator=self.luck
            )
            runs = (parts * ((size // probe.RUN - 1) / probe.RUNS)).long()
            mask = nn.new(size).index_fill_(
                0, (probe.RUN * runs[:, None] + torch.arange(probe.RUN, device=DEVICE)).flatten(), 1
            )
            both = torch.cat([self.trace[group], torch.where(kind, recent[1][group], recent[0][group])])
            found.append(((both.sign() * mask).to(SHORT), size**0.5 / mask.sum()))
        return found

    def uploads(self, policy, phones, batches):
        """The round's means, and what its receipts say."""
        job, model, shape, layers = self.job, self.model, self.shape, range(self.layers)
        examples, per_batch = min(4, job.windows), model.windows // job.windows
        maker, _, budgets, reach, kind = tensor(phones, torch.long).T
        budgets = (budgets * 0 + job.budget if job.budget else budgets)[:, None]
        profiles = [Profile(2, 0, each) for each in range(4)]
        table = [
            [[policy.weight(name, one, i, examples) for i in layers] for one in profiles] for name in MAKERS
        ]
        weights = tensor(table)[maker, kind]
        clips = tensor([policy.clip(i) / PHONE_RATE for i in layers])
        plain = self.worths(policy, maker, reach)
        luck = -(
            -torch.rand(plain.shape, device=DEVICE, generator=self.luck).clamp(1e-9, 1 - 1e-7).log()
        ).log()
        chosen, ratios = best(plain + luck, budgets), torch.ones_like(plain)
        if job.weights == "exact":
            assert job.choice == "priced", "the counts must be known before the gradients"
            counts = (maker == torch.arange(len(MAKERS), device=DEVICE)[:, None]).float() @ chosen.float()
            weights = (
                (256 * tensor(SHARES)[:, None] * chosen.sum(0) / counts.clamp(min=1))
                .round()
                .clamp(min=1)[maker]
            )
        probes = None if job.rate else self.probes()
        norms, *cosines = (torch.zeros_like(plain) for _ in range(3))
        halves = 1 + job.measure
        sums = [nn.new(halves * rows, size) for rows, size in zip(shape.rows, shape.sizes, strict=True)]
        for index, batch in enumerate(batches):
            part = slice(index * per_batch, (index + 1) * per_batch)
            model.run(batch)
            if job.choice != "priced":
                usual = (
                    tensor([policy.usual_norms(name) or [0] * self.layers for name in MAKERS])[maker[part]]
                    / PHONE_RATE
                )
                first = nn.first_norms(model, per_batch, job.windows // examples) * examples**0.5
                ranked = plain[part] + torch.where(usual > 0, (first / usual).sqrt().clamp(1 / 3, 3), 1).log()
                chosen[part] = best(ranked + luck[part], budgets[part])
                if job.choice == "importance":
                    ratios[part] = chance_ratios(plain[part], ranked, luck[part], budgets[part])
            for group, own in enumerate((chosen[part, :-1], chosen[part, -1:])):
                layer, phone = own.T.nonzero().T
                if not len(layer):
                    continue
                cells = phone + index * per_batch, layer + group * shape.blocks
                deltas = nn.deltas(model, group, layer * per_batch + phone, per_batch, job.codes)
                if job.push and self.done >= job.push_after:
                    pushers = (maker[cells[0]] == PUSHER).nonzero()[:, 0]
                    along = torch.nn.functional.normalize(self.pushed(group))[layer[pushers]]
                    deltas[pushers] += (job.push * clips[cells[1][pushers], None] * along).to(SHORT)
                size = torch.linalg.vector_norm(deltas, dim=1, dtype=torch.float32).clamp(min=1e-30)
                norms[cells] = size * ratios[cells]
                if probes:
                    signs, gain = probes[group]
                    products = (deltas @ signs.T).float().unflatten(1, (2, -1))
                    for found, each in zip(cosines, products.unbind(1), strict=True):
                        found[cells] = each.gather(1, layer[:, None])[:, 0] * gain / size
                factors = weights[cells] * torch.minimum(ratios[cells], clips[cells[1]] / size)
                rows = layer + shape.rows[group] * (cells[0] % halves)
                sums[group] += (
                    (rows == torch.arange(len(sums[group]), device=DEVICE)[:, None]) * factors
                ).to(SHORT) @ deltas
                del deltas
        weights = weights * chosen
        if job.measure and self.done:
            pair = (
                half / weights[i::2, :-1].sum(0).clamp(min=1)[:, None]
                for i, half in enumerate(sums[0].chunk(2))
            )
            self.powers += self.directions.signal_and_noise(*pair)
        totals = by_group(weights.sum(0).clamp(min=1))
        means = [
            each.unflatten(0, (halves, -1)).sum(0) / total for each, total in zip(sums, totals, strict=True)
        ]
        weight, norm, *cosines = (
            torch.stack([weights, norms, *cosines]).nan_to_num(0, 0, 0).cpu().double().numpy()
        )
        cells = np.nonzero(weight)
        agreement, recent = (
            np.rint(probe.ONE * each[cells].clip(-1, 1)).astype(np.int64) for each in cosines
        )
        return means, Cohort(
            list(MAKERS), self.layers, phones[:, 0], phones[:, 4], phones[:, 3], (weight > 0).sum(1),
            np.full(job.phones, examples), *cells, weight[cells].astype(np.int64), norm[cells] * PHONE_RATE,
            agreement, recent_agreement=recent,
        )  # fmt: skip

    def feedback(self, g, on, rules):
        """The paces, and each layer's rate and its new direction's share of the trace."""
        m, trace, paces = self.directions.recent, self.trace, {}
        found, fresh = np.zeros((2, self.layers))
        kinds = np.random.default_rng([self.job.seed, 3, self.done]).integers(2, size=self.layers).tolist()
        products = torch.stack(
            [dots(g, trace), dots(trace, trace), dots(g, m), dots(g, g), dots(m, m)]
        ).T.tolist()
        for i, (rule, (gz, zz, gm, gg, mm)) in enumerate(zip(rules, products, strict=True)):
            if on[i]:
                low, high = (each * zz**0.5 if zz else 0 for each in rule.believed)
                swing = -gm / (gg * mm) ** 0.5 if gg * mm else 0.0
                pace = rule.after(min(max(gz * PHONE_RATE * rule.damping, low), high), swing)
                share = whitening.next_share(rule.pace.whitening, rule.pace.steps, rule.whitening, -swing)
                paces[i] = replace(pace, probe=Probe(bytes([kinds[i]]), b""), whitening=share)
                self.directions.shares[i : i + 1] = [share] * (i < self.shape.blocks)
                found[i] = rule.factor * pace.rate
                fresh[i] = 1 - rates.trace_decay(pace)
            group, row = divmod(i, self.shape.blocks)
            if rule.shrinking != 1:
                for each in {id(one): one for one in (m[group], self.directions.m[group])}.values():
                    each[row] *= rule.shrinking
                self.directions.v[group][row] *= rule.shrinking**2
            if rule.damping != 1:
                g[group][row] *= rule.damping
        return paces, found, fresh

    def held(self, found, falling):
        job = self.job
        common = np.exp(np.nanmean(np.log(self.anchors[:-1])))
        aims = falling * np.array(
            [job.hold * common] * self.shape.blocks + [job.head_hold * self.anchors[-1]]
        )
        return np.where(aims > 0, np.minimum(aims, 1.15 * self.rates + 0.02 * aims), found)

    def step(self, g, counts, rules=None):
        job, paces, on = self.job, {}, counts >= self.settings.quorum
        t = self.done = self.done + 1
        falling = min(1, job.knee / t) ** 0.5 if job.knee else 1
        if rules:
            paces, found, fresh = self.feedback(g, on, rules)
            if t == SEARCH_STEPS:
                self.anchors = np.array(
                    [paces[i].anchor or paces[i].rate if i in paces else np.nan for i in range(self.layers)]
                )
            if job.hold and t > SEARCH_STEPS:
                found = self.held(found, falling) * on
                paces = {i: replace(pace, rate=max(found[i], 1e-30)) for i, pace in paces.items()}
        else:
            found = np.append(
                job.rate * np.exp(job.depth * np.linspace(-0.5, 0.5, self.shape.blocks)),
                job.head_rate or job.rate,
            )
            found *= np.array(job.by_layer or 1)
            found *= on * min(1, t / job.warm) * falling * (1 - (t - 1) / job.rounds if job.fade else 1)
        self.rates = found
        self.counts = counts
        if not (
            on.all() or job.odds
        ):  # A layer below the quorum keeps its momentum, unless it rests for long.
            is_on = by_group(tensor(on, torch.bool))
            g = [torch.where(*each) for each in zip(is_on, g, self.directions.m, strict=True)]
        self.mean = g
        d, found = self.directions(g), tensor(found)
        for w, last, each, rate in zip(self.w, self.last, d, by_group(found), strict=True):
            last.copy_(w)
            w.addcmul_(each, rate)
        for name in MATRICES if job.wd else ():
            self.shape.views(self.w)[name].mul_(1 - job.wd * found[:-1, None, None])
        if job.head_wd:
            self.shape.views(self.w)["words"].mul_(1 - job.head_wd * found[-1])
        if rules:
            for z, each, share in zip(self.trace, d, by_group(tensor(fresh)), strict=True):
                z.lerp_(each, share)
        for part, average in zip((job.average, *OTHER_AVERAGES), self.averages, strict=True):
            for mean, w in zip(average, self.w, strict=True):
                mean.lerp_(w, 1 / min(256, 1 + max(0, t - SEARCH_STEPS) / part))
        return paces

    def score(self, pair):
        """Held-out nats a token, by maker."""
        model, rows = self.model, self.held_out
        model.load(pair)
        filled = rows[torch.arange(len(rows) + -len(rows) % model.windows, device=DEVICE) % len(rows)]
        losses = torch.cat([model.run(each, False) for each in filled.split(model.windows)])[: len(rows)]
        return losses.view(len(MAKERS), -1).mean(1).nan_to_num(99).double().cpu().numpy()

    def moved(self, since):
        moved = [a - b for a, b in zip(self.averages[0], since, strict=True)]
        return short((dots(moved, moved) / dots(self.start, self.start)).sqrt())

    def passes(self):
        return self.dealer.passes

    def train(self, deadline_s):
        job, began_s = self.job, time.time()
        first = self.score(self.w)
        found = {
            "loss": {0: [round(float(SHARES @ first), 4)]},
            "by_maker": {0: first.round(3).tolist()},
            "rates": {},
            "moved_since": {},
            "shares": {},
        }
        scored = [each.clone() for each in self.start]
        with contextlib.ExitStack() as stack:
            for name, value in job.constants.items():
                stack.enter_context(mock.patch.object(rates, name, value))
            if job.step != "product":
                stack.enter_context(mock.patch.object(whitening, "is_affordable", lambda _: False))
                root = steering.supply  # In 0.6.0 a thin block's floor fell in proportion to its phones.
                stack.enter_context(mock.patch.object(steering, "supply", lambda phones: root(phones) ** 2))
            while self.done < job.rounds and time.time() < deadline_s:
                self.round()
                if job.measure and self.done in (5, 15, 30, 60, 120, 240):
                    ratios = self.powers[::2] / self.powers[1::2].clamp(min=1e-30)
                    found.setdefault("signal_over_noise", {})[self.done] = [short(each) for each in ratios]
                    self.powers.zero_()
                if self.done in (10, 25, SEARCH_STEPS, 150, job.rounds) and not job.rate:
                    found["rates"][self.done] = short(self.rates)
                if self.done % job.every == 0 or self.done == job.rounds:
                    others = self.averages[1:] if self.done == job.rounds else ()
                    scores = [self.score(each) for each in (self.averages[0], self.w, *others)]
                    found["loss"][self.done] = [round(float(SHARES @ each), 4) for each in scores]
                    found["moved_since"][self.done] = self.moved(scored)
                    found["shares"][self.done] = list(self.directions.shares)
                    scored = [each.clone() for each in self.averages[0]]
                    found["by_maker"]["last"] = scores[job.fade].round(3).tolist()
                    if not SHARES @ scores[0] < SHARES @ first + 1:
                        break
        return found | {
            "moved": self.moved(self.start),
            "named": self.named,
            "anchors": [] if self.anchors is None else short(np.nan_to_num(self.anchors)),
            "passes": max(self.passes()),
            "seconds": round(time.time() - began_s, 1),
        }
