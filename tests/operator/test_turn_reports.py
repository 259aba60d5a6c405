from collections import Counter

from layerfold.client import Client
from layerfold.operator.client import OperatorClient
from layerfold.protocol import tokens
from layerfold.protocol.messages import Profile, TurnReport
from layerfold.protocol.turn_reports import Turns, merged, since_yesterday
from tests.trust.callers import until

DAY_S = 86_400


def test_a_flood_of_names_is_counted_in_a_bounded_record():
    days = []
    for server in range(20):
        flood = Counter(TurnReport(f"x{n}", f"y{n}", f"{server}.{n}" * 1000) for n in range(500))
        days = merged(days, flood + Counter({TurnReport("disk", "upload", "1.0"): 2}), 0)
    rows = since_yesterday(days, 0)
    assert len(rows) == 49 and sum(row.phones for row in rows) == 20 * 502
    assert Turns("1.0", "disk", "upload", 40) in rows and max(len(row.app) for row in rows) == 32


def test_reports_are_kept_for_today_and_yesterday():
    days = []
    for day in (1, 2, 3, 2, 3):
        days = merged(days, Counter([TurnReport("finished")]), day * DAY_S)
    assert [sum(row.phones for row in since_yesterday(days, day * DAY_S)) for day in (3, 4, 5)] == [4, 2, 0]


async def test_reports_reach_the_status_and_their_own_maker_as_text(cli, start_cluster):
    cli.use(cluster := await start_cluster(aggregators=2))
    reports = TurnReport("no_memory", "training", '2.1 "β"\x1b[2J\n[bold]'), TurnReport("finished", "", "7")
    for url, (maker, key), report in zip(
        cluster.urls, sorted(cluster.maker_keys.items()), reports, strict=False
    ):
        async with Client(url, tokens.sign(key, "phone", maker=maker, subject="p")) as client:
            client.last_turn = report
            await client.invitation(Profile(1))
            assert client.last_turn is None

    async def both():
        return len((await cluster.status()).last_turns) == 2

    await until(both)
    printed = await cli.text("status")
    assert "since yesterday: 2, of which 1 failed" in printed and "\x1b" not in printed
    assert any("[bold]" in line and "2.1" in line and "no_memory" in line for line in printed.splitlines())
    maker = OperatorClient(cluster.urls, tokens.sign(cluster.maker_keys["maker-1"], "maker", maker="maker-1"))
    assert (await maker.maker_figures()).last_turns == [Turns("7", "finished", "", 1)]


async def test_a_report_counts_for_the_model_that_it_names(cli, cluster):
    cli.use(cluster)
    await cli.text("init", "--from", "default:0", "--name", "de", "--yes")
    key = cluster.maker_keys["maker-0"]
    for name, allowed, outcome in ("gone", (), "disk"), ("de", ("default",), "late"), ("de", (), "no_kit"):
        token = tokens.sign(key, "phone", maker="maker-0", subject=outcome, models=allowed)
        async with Client(cluster.urls, token) as client:
            client.last_turn = TurnReport(outcome, model=name)
            await client.invitation(Profile(1))

    async def of_de():
        return (await OperatorClient(cluster.urls, cluster.operator_token, model="de").status()).last_turns

    assert await until(of_de) == {"maker-0": [Turns("", "no_kit", "", 1)]}
    assert not (await cluster.status()).last_turns
