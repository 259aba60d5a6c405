"""`layerfold bench`: generated load through a cluster, measured and verified."""

import json
import random
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer

from layerfold.cli._options import ConfigOption, JsonOption
from layerfold.cli._signals import run_stoppably
from layerfold.errors import LayerfoldError
from layerfold.protocol.recipe import Precision, Wire
from layerfold.protocol.records import MOST_MODELS

if TYPE_CHECKING:
    from layerfold.sim.bench.load import Load

Aggregators = Annotated[int, typer.Option(min=1, help="How many aggregators to start.")]
Phones = Annotated[int, typer.Option(min=1, help="How many updates the round counts.")]
PopulationSize = Annotated[int, typer.Option(min=1, help="How many phones are enrolled.")]
WireType = Annotated[Wire | None, typer.Option(help="The type of the uploads. Default: float32.")]
Lean = Annotated[bool, typer.Option("--lean", help="Default to int4 uploads and int6 downloads.")]
Layers = Annotated[
    Literal["skewed", "priced", "same"],
    typer.Option(help="The customer's skew, that skew steered by prices, or the same four layers for all."),
]
Downloads = Annotated[bool, typer.Option("--downloads", help="Add a cold download for each phone.")]
DownloadType = Annotated[Precision | None, typer.Option(help="The type of the downloads. Default: float32.")]
Paced = Annotated[bool, typer.Option("--paced", help="A ten-minute round with downloads, on phones' links.")]
Cdn = Annotated[bool, typer.Option("--cdn", help="Leave out the downloads of --paced.")]
Speed = Annotated[float, typer.Option(min=0.01, help="Run --paced this many times as fast.")]
CheckIns = Annotated[float, typer.Option(min=1, help="Check-ins a second with --paced, before --speed.")]
Senders = Annotated[int, typer.Option(min=1, help="How many phones send at once, flat out.")]
Processes = Annotated[int, typer.Option(min=1, help="Load processes.")]
NoChurn = Annotated[bool, typer.Option("--no-churn", help="No phone vanishes, is late or retries.")]
Model = Annotated[
    Literal["tallow", "uneven", "large", "tenth", "small"],
    typer.Option(
        help="24 layers of 1,875,000 values; 100 times apart; ten times that; a tenth; a hundredth."
    ),
]
Tls = Annotated[bool, typer.Option("--tls", help="TLS for phones and inside the cluster.")]
AggregatorSet = Annotated[
    list[str] | None,
    typer.Option("--aggregator-set", metavar="NAME=VALUE", help="Such as commit_interval_s=2."),
]

Models = Annotated[
    int | None,
    typer.Option(
        min=1,
        max=MOST_MODELS,
        help="Share the phones among this many models of very different sizes. Other defaults then "
        "change: 200,000 small, lean updates, paced, in waves, with TLS, no downloads and 4 + 3 servers.",
    ),
]
Seconds = Annotated[
    float,
    typer.Option(min=1, help="Play this much of --paced's ten minutes: fewer phones, at the same rate."),
]
Crest = Annotated[float, typer.Option(min=1, help="Come in waves of this times the mean rate.")]
Masked = Annotated[
    bool,
    typer.Option(
        "--masked",
        help="A masked round, with nine key holders. With --models, each model that is large enough has a "
        "privacy budget too, and --restart is on.",
    ),
]
RoundSet = Annotated[
    list[str] | None, typer.Option("--set", metavar="NAME=VALUE", help="Change a round setting.")
]

_ROUND_S = 600.0
_LEAST_WAVES = 5
_FOR_MODELS: dict[str, Any] = {
    "phones": 200_000,
    "population": 50_000_000,
    "model": "small",
    "processes": 10,
    "crest": 1.5,
}
_FOR_MODELS |= {"aggregators": 4, "storage_nodes": 3} | dict.fromkeys(
    ("paced", "lean", "tls", "reconnect"), True
)
_PHONES_FOR_A_CHECK_IN_A_S = 233
"""Of the goal. A fleet that comes back as it is told settles at this rate."""

bench = typer.Typer()


def register(app: typer.Typer) -> None:
    app.add_typer(bench, name="bench")


def _say(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


def _finish(result: dict[str, Any], as_json: bool) -> None:
    from layerfold.sim.bench.figures import rounded
    from layerfold.sim.bench.timeline.table import markdown

    if as_json:
        print(json.dumps(rounded(result)))
    elif "timeline" in result:
        print(markdown(result))
    else:
        print("\n".join(f"{name:32}{value}" for name, value in rounded(result).items()))
    if result.get("verified") is False:
        raise typer.Exit(1)


def _load(options: dict[str, Any], seed: int) -> "Load":
    """Read the options that a local run and a slice have in common."""
    from layerfold.sim.bench.load import Load
    from layerfold.sim.fleet import Churn, FleetSettings
    from layerfold.sim.phones.arrivals import Waves

    phones, paced, speed = options["phones"], options["paced"], options["speed"]
    if options["population"] < 2 * phones:
        raise LayerfoldError("--population must be at least twice --phones, because some phones vanish")
    precision: Precision = options["download_type"] or ("int6" if options["lean"] else "float32")
    calm = Churn(vanish=0, late=0, cut=0, lost_receipt=0, duplicate=0)
    fleet = FleetSettings(
        workers=2 * phones if paced else options["senders"],
        most_open=2 * phones if paced else 128 * options["senders"],
        churn=calm if options["no_churn"] else Churn(),
        quota=None if paced else phones,
        check_ins_per_s=options["check_ins"] * speed if paced else None,
        speed=speed if paced else None,
        waves=Waves(options.get("crest", 1.0), min(Waves().period_s, _ROUND_S / _LEAST_WAVES / speed)),
        shares_lines=not options.get("reconnect"),
        downloads=precision if (paced or options["downloads"]) and not options["cdn"] else None,
    )
    return Load(
        seed=seed,
        population=options["population"],
        wire=options["wire"] or ("int4" if options["lean"] else "float32"),
        choice=options["layers"],
        fleet=fleet,
    )


def _options(context: typer.Context) -> dict[str, Any]:
    """With the defaults that --models changes, and shortened by --seconds."""
    options = context.params
    if options["models"]:
        if options.get("warm_up") or options.get("flood"):
            raise LayerfoldError("--models takes neither --warm-up nor --flood")
        sources = {name: context.get_parameter_source(name) for name in options}
        given = {
            name: options[name] for name, source in sources.items() if source and source.name != "DEFAULT"
        }
        implied = {"cdn": not options.get("downloads"), "restart": options.get("masked")}
        options = (
            options | _FOR_MODELS | implied | ({"aggregators": 6} if options.get("dark") else {}) | given
        )
        options = options | {"check_ins": options["phones"] / _PHONES_FOR_A_CHECK_IN_A_S} | given
    if (share := options["seconds"] / _ROUND_S) != 1 and not options["paced"]:
        raise LayerfoldError("--seconds needs --paced or --models")
    return options | {
        "phones": max(1, round(share * options["phones"])),
        "check_ins": share * options["check_ins"],
        "speed": options["speed"] / share,
    }


def _rules(options: dict[str, Any]) -> dict[str, Any]:
    """The round settings that differ from a bench's usual ones."""
    from layerfold.support.config import assignments, merged

    speed = options["speed"]
    spread = {"invite_s": 480 / speed, "phone_s": 120 / speed} if options["models"] else {}
    masks: dict[str, Any] = {"masks": {}} if options["masked"] else {}
    return merged(masks | spread, assignments(options["round_settings"] or []))


@bench.callback(invoke_without_command=True)
def local(
    context: typer.Context,
    phones: Phones = 5000,
    population: PopulationSize = 2_000_000,
    model: Model = "tallow",
    models: Models = None,
    seconds: Seconds = _ROUND_S,
    crest: Crest = 1.0,
    lean: Lean = False,
    wire: WireType = None,
    layers: Layers = "skewed",
    downloads: Downloads = False,
    download_type: DownloadType = None,
    paced: Paced = False,
    cdn: Cdn = False,
    speed: Speed = 1.0,
    check_ins: CheckIns = 100.0,
    kill: Annotated[
        Literal["none", "aggregator", "leader", "storage"] | None,
        typer.Option(
            help="Kill this server halfway, at a crest. Default: an aggregator with --paced, else none."
        ),
    ] = None,
    blow: Annotated[
        Literal["kill", "freeze", "slow"],
        typer.Option(
            help="What --kill does: kill it for 2 s, or for 12 s freeze it or run it a tenth of the time."
        ),
    ] = "kill",
    at_close: Annotated[
        bool, typer.Option("--at-close", help="Hold --kill back until a round closes.")
    ] = False,
    dark: Annotated[
        bool, typer.Option("--dark", help="One site of three is silent. --models then has 6 + 3 servers.")
    ] = False,
    restart: Annotated[
        bool, typer.Option(help="Kill every server at nine phones in ten, and start them again.")
    ] = False,
    timeline: Annotated[
        bool, typer.Option("--timeline", help="Print where the time went, beside this hardware's limits.")
    ] = False,
    aggregators: Aggregators = 2,
    storage_nodes: Annotated[int, typer.Option(min=1, help="How many storage nodes to start.")] = 5,
    warm_up: Annotated[
        bool, typer.Option("--warm-up", help="Play two rounds. The first is reported as first_round.")
    ] = False,
    tls: Tls = False,
    masked: Masked = False,
    sealed_files: Annotated[
        bool,
        typer.Option("--sealed-files", help="Download files that are encrypted once, from a plain port."),
    ] = False,
    round_settings: RoundSet = None,
    aggregator_settings: AggregatorSet = None,
    aggregator_cores: Annotated[
        int, typer.Option(min=0, help="Give each aggregator only this many cores, to overload it.")
    ] = 0,
    flood: Annotated[
        float, typer.Option(min=0, help="Add this many check-ins a second to the middle half of --paced.")
    ] = 0,
    senders: Senders = 32,
    processes: Processes = 4,
    no_churn: NoChurn = False,
    seed: Annotated[int | None, typer.Option(min=0, help="Default: a fresh one.")] = None,
    directory: Annotated[
        Path | None, typer.Option(exists=True, file_okay=False, help="Put the cluster's disks under this.")
    ] = None,
    timeout: Annotated[float, typer.Option(min=1, help="Give up on a round after these seconds.")] = 3600,
    as_json: JsonOption = False,
) -> None:
    """Take one round through a fresh local cluster, measure it, and recompute its totals."""
    if context.invoked_subcommand:
        return
    from layerfold.sim.bench import several
    from layerfold.sim.bench.faults import Faults
    from layerfold.sim.bench.local import Bench, run
    from layerfold.support.config import assignments

    seed = random.randrange(1 << 31) if seed is None else seed
    options = _options(context)
    plan = Bench(
        phones=options["phones"],
        load=_load(options, seed),
        processes=options["processes"],
        shape=options["model"],
        aggregators=options["aggregators"],
        storage_nodes=options["storage_nodes"],
        tls=options["tls"],
        warm_up=warm_up,
        kill=kill or ("aggregator" if options["paced"] else "none"),
        round_settings=_rules(options),
        aggregator_settings=assignments(aggregator_settings or []),
        directory=directory,
        timeout_s=timeout,
        aggregator_cores=aggregator_cores,
        flood_per_s=flood,
        sealed_files=sealed_files,
        faults=Faults(blow=blow, at_close=at_close, dark=dark, restart=options["restart"]),
        has_timeline=timeline,
        is_trained=True,
    )
    has_idle = options["speed"] == 1 and not (timeline or dark or masked)
    playing = several.run(plan, models, has_idle, _say) if models else run(plan, _say)
    _finish({"seed": seed} | run_stoppably(playing), as_json)


@bench.command()
def add_models(
    context: typer.Context,
    models: Annotated[int, typer.Argument(min=1, max=MOST_MODELS - 1, help="How many.")],
    config: ConfigOption = None,
    phones: Phones = _FOR_MODELS["phones"],
    model: Model = _FOR_MODELS["model"],
    seconds: Seconds = _ROUND_S,
    speed: Speed = 1.0,
    masked: Annotated[bool, typer.Option("--masked", help="With masks, and budgets where they fit.")] = False,
    round_settings: RoundSet = None,
    seed: Annotated[int, typer.Option(min=0, help="It decides the models' sizes.")] = 0,
) -> None:
    """Give an existing test cluster the paused models m0, m1 and so on, for `bench slice --models`."""
    from layerfold.operator import settings
    from layerfold.sim.bench import remote

    options = _options(context)
    planned = remote.plan(models, options["phones"], seed)
    run_stoppably(remote.add_models(settings.load(config), planned, model, options["speed"], _rules(options)))


@bench.command("slice")
def one_slice(
    context: typer.Context,
    index: Annotated[int, typer.Argument(min=0, help="This machine's number, from 0.")],
    count: Annotated[int, typer.Argument(min=1, help="How many load machines there are.")],
    out: Annotated[
        typer.FileBinaryWrite, typer.Option(lazy=False, help="Where to write this slice's record.")
    ],
    config: ConfigOption = None,
    phones: Phones = 5000,
    population: PopulationSize = 2_000_000,
    lean: Lean = False,
    wire: WireType = None,
    layers: Layers = "skewed",
    downloads: Downloads = False,
    download_type: DownloadType = None,
    paced: Paced = False,
    speed: Speed = 1.0,
    check_ins: CheckIns = 100.0,
    senders: Senders = 32,
    processes: Processes = 4,
    no_churn: NoChurn = False,
    seed: Annotated[int, typer.Option(min=0, help="It decides the phones and their updates.")] = 0,
    cdn: Cdn = False,
    start_at: Annotated[float, typer.Option(help="Hold the load until this Unix time.")] = 0,
    crest: Crest = 1,
    models: Annotated[
        int | None, typer.Option(min=1, help="Play the models of `bench add-models`, with its defaults.")
    ] = None,
    seconds: Seconds = _ROUND_S,
    reconnect: Annotated[
        bool, typer.Option("--reconnect", help="Each phone has its own connections.")
    ] = False,
) -> None:
    """Send one machine's share of a round to an existing test cluster, whose goal must be --phones.

    Give every machine the same options. --phones, --senders and --check-ins are totals over all of them.
    """
    import msgspec

    from layerfold.operator import settings
    from layerfold.sim.bench import figures, remote

    if index >= count:
        raise LayerfoldError(f"{count} slices are numbered from 0 to {count - 1}")
    options = _options(context)
    planned = remote.plan(models, options["phones"], seed) if models else []
    load = _load(options, seed)
    machine = (index, count)
    sending = remote.send(settings.load(config), load, planned, machine, options["processes"], start_at)
    for record in run_stoppably(sending).values():
        out.write(msgspec.json.encode(record) + b"\n")
        _finish(figures.of_round(record), as_json=True)


@bench.command()
def verify(
    records: Annotated[list[Path], typer.Argument(help="Every slice's record.")],
    killed_at: Annotated[
        float | None, typer.Option(help="The Unix time at which you killed a server.")
    ] = None,
    logs: Annotated[
        list[Path] | None,
        typer.Option(
            "--log", exists=True, dir_okay=False, help="Each aggregator's log, to print a timeline."
        ),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Recompute a round's totals from its slices' records. This needs no cluster."""
    from layerfold.sim.bench.remote import verify_files

    _finish(run_stoppably(verify_files(records, logs or [], killed_at)), as_json)


@bench.command()
def storm(
    kind: Annotated[Literal["check-ins", "stale", "slow"], typer.Argument(help="What the storm is made of.")],
    config: Annotated[
        Path | None, typer.Option("--config", "-c", help="Use this test cluster, not a fresh local one.")
    ] = None,
    seconds: Annotated[float, typer.Option(min=1, help="How long to measure.")] = 20,
    connections: Annotated[
        int | None, typer.Option(min=1, help="Open at once. Default: 10,000 slow uploads, or else 256.")
    ] = None,
    rate: Annotated[float | None, typer.Option(min=1, help="Requests a second. Default: flat out.")] = None,
    reconnect: Annotated[
        bool, typer.Option("--reconnect", help="A new connection for each check-in.")
    ] = False,
    fast_phones: Annotated[int, typer.Option(min=0, help="Time this many uploads before and during.")] = 0,
    flood: Annotated[
        float, typer.Option(min=0, help="Add this many check-ins a second, each on a new connection.")
    ] = 0,
    processes: Processes = 4,
    model: Model = "tallow",
    aggregators: Aggregators = 2,
    aggregator_settings: AggregatorSet = None,
    tls: Tls = False,
    as_json: JsonOption = False,
) -> None:
    """Measure check-ins that are turned away, uploads that are stale, or slow uploads held open."""
    from layerfold.sim.bench import storms
    from layerfold.sim.bench.meter import Meter
    from layerfold.support.config import assignments

    connections = connections or (10_000 if kind == "slow" else 256)
    plan = storms.Storm(
        kind=kind,
        flood_per_s=flood,
        seconds=seconds,
        connections=connections,
        per_s=rate,
        reconnect=reconnect,
        fast_phones=fast_phones,
        processes=min(processes, connections),
    )

    async def on_a_local_cluster() -> dict[str, Any]:
        changes = assignments(aggregator_settings or [])
        async with storms.local_cluster(plan, model, aggregators, changes, tls) as cluster:
            return await storms.run(plan, cluster.config_path, lambda: Meter(cluster))

    _finish(run_stoppably(storms.run(plan, config, None) if config else on_a_local_cluster()), as_json)


@bench.command()
def fleet(
    population: PopulationSize = 2_000_000,
    seconds: Annotated[float, typer.Option(min=1, help="How long to measure.")] = 600,
    processes: Processes = 2,
    aggregators: Aggregators = 2,
    tls: Tls = False,
    as_json: JsonOption = False,
) -> None:
    """Measure the check-ins of a whole fleet that comes back when told, each time on a new connection."""
    from layerfold.sim.bench.whole_fleet import run

    _finish(run_stoppably(run(population, seconds, processes, aggregators, tls, _say)), as_json)
