"""The runs, by plan, in the order in which they were played. Each gives its changes to `Job`."""

FEDADAM = dict(choice="all", step="adam", fade=True, warm=50)
WHITE = dict(step="shampoo", slope=0.01)
FIXED = WHITE | dict(rate=0.02, head_rate=0.008, warm=10, refresh=4)


def each(base, *changes):
    return {", ".join(f"{name}={value}" for name, value in one.items()): base | one for one in changes}


SHORT = FIXED | dict(rounds=240)
EIGEN = dict(step="eigen", ridge=0.005)
PUSHED = dict(evidence=True, push_swings=True, push_after=40, rounds=100)
PLANS = {}
PLANS["first"] = {
    "today": dict(evidence=True, measure=True, refresh=4),
    "whitened": WHITE | dict(evidence=True, measure=True),
    "fixed": FIXED,
    **{f"fedadam {rate}": FEDADAM | dict(rate=rate) for rate in (0.012, 0.018, 0.027)},
    "8 windows": dict(evidence=True, windows=8, rounds=120),
    "short": SHORT,
    **each(
        SHORT,
        dict(rate=0.04),
        dict(head_rate=0.02),
        dict(head="white", head_rate=0.02),
        dict(head="white", row_power=0.75, head_rate=0.02),
        dict(ridge=0.01),
        dict(decay=0.99),
        dict(refresh=1),
        dict(momentum=0.95),
        dict(step="soap", joint_ridge=0.01),
        EIGEN | dict(joint_ridge=0.02),
        EIGEN | dict(power=0.75),
        dict(weights="exact"),
        dict(vectors=1.0),
        dict(gains=dict(qkv=2, up=2)),
        dict(gains=dict(qkv=0.5, out=0.5)),
        dict(toward=0.7, rate=0.04),
        dict(ahead=2.0),
        dict(fade=True, rate=0.04),
        dict(clip=1.0),
        dict(choice="importance"),
        dict(choice="uncorrected"),
        dict(depth=1.5),
        dict(depth=-1.5),
    ),
    "every second block": SHORT | dict(odds=(0, 1) * 12 + (2,)),
    "every third block": SHORT | dict(odds=(1, 0, 0) * 8 + (1.5,)),
    "the top eight": SHORT | dict(odds=(0,) * 16 + (1,) * 8 + (1.5,)),
    "every sixth block": SHORT | dict(odds=(0, 0, 0, 1, 0, 0) * 4 + (1,)),
    "head's odds 1": SHORT | dict(odds=(1,) * 25),
    "head's odds 10": SHORT | dict(odds=(1,) * 24 + (10,)),
    "both ends": SHORT | dict(odds=(3,) * 4 + (1,) * 16 + (3,) * 4 + (5,)),
    "all layers": SHORT | dict(choice="all"),
    **{
        f"{phones} phones, to and fro by {push}, seed {seed}": PUSHED
        | dict(phones=phones, push=push, seed=seed)
        for seed in (1, 2)
        for phones in (2500, 1024, 256)
        for push in (0.05, 0.1)
    },
}

# A sixth of the phones on every layer: the same noise in each block's mean, for a quarter of the work.
PROXY = FIXED | dict(choice="all", phones=400, rounds=160, every=80, head_rate=0.006)
PLANS["proxy"] = {
    "base": PROXY,
    **each(
        PROXY,
        dict(head="white", head_rate=0.015),
        dict(momentum=0.6),
        dict(rate=0.01),
        dict(decay=0.99, ridge=0.01),
        dict(step="soap", power=0.5, joint_ridge=0.001),
        EIGEN | dict(joint_ridge=0.02),
        dict(step="white_muon"),
        dict(vectors=1.0),
        dict(wd=0.2),
        dict(gains=dict(qkv=2, up=2, out=0.5, down=0.5)),
    ),
    "every third block": PROXY | dict(choice="priced", phones=1100, budget=9, odds=(1, 0, 0) * 8 + (1,)),
}
BETTER = PROXY | dict(head="white", head_rate=0.015, vectors=1.0)
PLANS["second"] = {
    **each(BETTER, dict(rate=0.04), dict(rate=0.04, momentum=0.97), dict(rate=0.05, toward=0.7)),
}

FULL = dict(model="standin", phones=5000, rounds=300, every=30)
RULES = {"0.6.0": {}, "today": dict(step="product", refresh=2)}
PLANS["standin"] = {
    f"{name}, {phones} phones": FULL | rule | dict(phones=phones)
    for phones in (5000, 1024, 256)
    for name, rule in RULES.items()
}
PLANS["pythia"] = {
    f"{name}, {phones} phones": rule | dict(model="pythia", phones=phones, budget=4, rounds=120, every=20)
    for phones in (2500, 1024)
    for name, rule in RULES.items()
}
REAL = PROXY | dict(choice="priced", phones=2500)
THIRD = (1, 0, 0) * 8 + (1,)
PLANS["third"] = {
    "every sixth block": REAL | dict(odds=(0, 0, 0, 1, 0, 0) * 4 + (1,)),
    "the top eight": REAL | dict(odds=(0,) * 16 + (1,) * 9),
    "a third in turn": REAL | dict(odds=THIRD, rotate=20),
    "every third, with exact shares": PLANS["proxy"]["every third block"] | dict(weights="exact"),
}
PLANS["fourth"] = {
    "every third, from block 1": PLANS["proxy"]["every third block"] | dict(odds=(0, 1, 0) * 8 + (1,)),
    "the bottom eight": PLANS["proxy"]["every third block"] | dict(odds=(1,) * 8 + (0,) * 16 + (1,)),
}


def duel(base, sizes, muon_rates, white_rates):
    """Every phone trains every layer, so that a mean's noise is set by `phones` alone."""
    base = base | dict(choice="all", rounds=30, every=30, warm=5, fade=True, refresh=4)
    steps = [dict(step="muon", rate=rate) for rate in muon_rates]
    steps += [dict(step="shampoo", rate=rate, measure=True) for rate in white_rates]
    return each(base, *(dict(phones=phones) | step for phones in sizes for step in steps))


PLANS["pythia-duel"] = duel(
    dict(model="pythia", head_rate=1e-4, scored_one_in=32), (16, 128), (0.002, 0.006), (0.004, 0.016)
)
PLANS["duel"] = duel(dict(head_rate=0.002), (16, 128, 512), (0.0015, 0.005, 0.015), (0.005, 0.015, 0.05))
PLANS["fifth"] = {
    "every third block, and a quarter of their odds for the rest": REAL | dict(odds=(4, 1, 1) * 8 + (6,)),
}
PLANS["confirm"] = {
    "today": {},
    **{f"fedadam {rate}": FEDADAM | dict(rate=rate) for rate in (0.012, 0.02, 0.03, 0.045)},
    "all layers, muon": dict(choice="priced", odds=(1,) * 25, budget=25),
    **{f"whitened, seed {seed}": WHITE | dict(seed=seed, refresh=4) for seed in range(3)},
    **{f"every third, seed {seed}": WHITE | dict(seed=seed, refresh=4, odds=THIRD) for seed in range(3)},
    "every third, fixed": BETTER | dict(choice="priced", phones=2500, rounds=600, odds=THIRD),
    "8 windows": dict(evidence=True, windows=8, rounds=120),
}
PLANS["sixth"] = {
    "every third block, with all that gained": PLANS["proxy"]["every third block"]
    | dict(
        head="white", head_rate=0.015, vectors=1.0, gains=dict(qkv=2, up=2, out=0.5, down=0.5), rounds=240
    ),
}

# Each block gets 380 of 1,000 phones, and the head all.
LEAN = FIXED | dict(
    choice="lean", phones=1000, odds=(0.38,) * 24 + (1,), every=100, rate=0.04, head_rate=0.01
)
SIX = dict(
    model="pythia", choice="all", rounds=120, every=20, warm=5, refresh=4, head_rate=4e-6, scored_one_in=2
)
PLANS["pythia-thin"] = each(
    SIX | dict(phones=64, rounds=24, every=12, scored_one_in=8, head_rate=4e-6, warm=3, always=6, refresh=3),
    dict(rate=0.003),
    dict(step="shampoo", rate=0.008),
    dict(step="shampoo", rate=0.008, centred=True),
    dict(step="white_muon", rate=0.008, centred=True),
    dict(step="shampoo", rate=0.006, blend=0.4),
)
CHEAP = LEAN | dict(phones=400, odds=(1,) * 25, rounds=400)
PLANS["rates"] = each(
    CHEAP,
    dict(rate=0.04),
    dict(rate=0.015),
    dict(rate=0.1, fade=True),
    dict(head="white", head_rate=0.03, vectors=2.0),
    dict(step="adam", rate=0.01, fade=True, warm=50),
    dict(momentum=0.6),
    dict(centred=True),
    dict(wd=0.05),
    dict(rate=0.04, fade=True),
    dict(slow=2.0, momentum=0.7),
)
BRIEF = CHEAP | dict(rounds=240, every=120, rate=0.025, head_rate=0.006, momentum=0.7, centred=True, warm=5)
PLANS["brief"] = each(
    BRIEF,
    dict(rate=0.025),
    dict(gains=dict(qkv=2, up=2, out=0.3, down=0.3)),
    dict(head="white", head_rate=0.012),
    dict(rate=0.06, knee=20),
    dict(ridge=0.005),
    dict(depth=-2.0),
    dict(head_rate=0.002),
    dict(gains=dict(qkv=3, up=1, out=1, down=1)),
    dict(decay=0.85),
    dict(momentum=0.01, rate=0.04),
    dict(ahead=-2.0),
    dict(toward=0.6, momentum=0.3, rate=0.04),
)
LONG = BRIEF | dict(momentum=0.99, forgetting=2.0)
PLANS["memory"] = each(
    LONG,
    dict(now=0.3),
    dict(now=0.12),
    dict(now=0.3, forgetting=5.0),
    dict(now=0.3, rate=0.05),
    dict(now=0.12, rate=0.012),
)
CENTRED = dict(step="shampoo", centred=True)
THIN = SIX | dict(phones=64, rounds=24, every=12, scored_one_in=8, warm=3, always=6, refresh=3)
PLANS["pythia-thin-2"] = each(THIN, CENTRED | dict(rate=0.016), CENTRED | dict(rate=0.006, ridge=1.0))
PLANS["memory-2"] = each(
    LONG | dict(now=0.3), dict(blend=0.4), dict(depth=1.5), dict(head_rate=0.012), dict(ridge=1.0)
)
PLANS["apart"] = {
    "own phones": LONG | dict(now=0.3, forgetting=5.0, phones=1000, odds=LEAN["odds"], every=40)
}
