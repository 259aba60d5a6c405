"""A verdict is on weights in a precision, under whatever number or model they come."""

import pytest
from msgspec.structs import replace

from layerfold.client.comparing import compare
from layerfold.operator.client import OperatorClient
from layerfold.operator.score_report import doubt
from layerfold.protocol import foreign_verdicts
from layerfold.protocol.messages import Origin, Profile, VersionRef
from layerfold.protocol.scores import GUEST, Comparison, ComparisonResult, Estimate, Figures, Judged, Score
from layerfold.protocol.shipping import Audience, Shipping, Trial
from layerfold.protocol.weights import identities, identity
from tests.aggregator.phones import until
from tests.kit.rescues import forgotten
from tests.kit.several import phone, play
from tests.simulation.world import simulated

RELEASE, TRIAL = (VersionRef(number, f"v{number}", "") for number in (1, 2))
DEFAULT = "--name=default"


def result(verdict, precision="average", against=None, **differences):
    losses = differences or {"acme": {"better": -1, "unclear": 0, "worse": 1}[verdict]}
    makers = {maker: Figures(60, *[Estimate(loss, 0.1)] * 3) for maker, loss in losses.items()}
    return ComparisonResult(
        Comparison(3, TRIAL, RELEASE, 60, precision, against_precision=against), verdict, makers
    )


@pytest.mark.parametrize(
    ("release", "trial", "options"),
    [("average", "int8", []), ("average", "int8", ["--precision=int8"]), ("int8", "average", [])],
)
async def test_phones_score_the_trial_and_the_release_as_each_is_shipped(
    cli, start_cluster, release, trial, options
):
    cli.use(cluster := await start_cluster())
    await play(cluster, "default")
    await cli.text("release", 0, "--precision", release)
    await cli.text("release", 1, "--share", "5%", "--precision", trial)
    assert (await cli.text("compare", "trial", *options)).count("in 8 bits") == 1
    scored = {}

    def scorer(model):
        scored[model.manifest.version] = model.manifest
        return Score(3, 0, 0)

    async with phone(cluster) as client:
        invitation = await client.invitation(Profile(2))
        await compare(client, invitation, scorer)
    for version, precision in enumerate([release, trial]):
        shipped = (await cluster.operator.manifest(version)).layer_files(precision)
        assert scored[version].layer_files(invitation.compare.precision) == shipped
    await play(cluster, "default")
    assert "better for 1 of 1" in await cli.text("compare")


@simulated
async def test_an_app_that_knows_no_8_bit_files_is_not_asked_to_compare_them(world):
    [server] = await world.start(servers=1, goal=20)
    base = world.history.round.base
    world.configure(comparison=Comparison(1, base, base, 9, "int8"))
    assert (await server.check_in("old")).compare is None


async def test_the_rival_of_an_8_bit_release_is_rounded_too(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    await play(cluster, "default")
    await cli.text("release", 0, "--precision=int8")
    assert "version 1 in 8 bits with version 0 in 8 bits" in await cli.text("compare", 1)


def test_beating_an_8_bit_release_in_float32_says_nothing_for_8_bits():
    shipping, flattered = Shipping(target=RELEASE, in_8_bits=(1,)), result("better", "average", "int8")
    assert doubt([flattered], shipping, 2, True, "int8") and not doubt([flattered], shipping, 2, True)
    assert not doubt([flattered, result("unclear", "int8")], shipping, 2, True, "int8")
    assert not doubt([result("unclear", "int8"), flattered], shipping, 2, True, "int8")


async def test_an_8_bit_verdict_on_the_release_holds_under_its_next_number(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    await play(cluster, "default")
    await cli.text("compare", 0, "--against=1", "--precision=int8")
    await play(cluster, "default")
    for command in "release", "revert":
        await cli.text(command, 0, "--yes")
    assert "worse for 1" in await cli.error("release", 3, "--precision=int8")


def test_only_a_comparison_as_they_ship_proves_a_trial():
    shipping = Shipping(target=RELEASE, trial=Trial(TRIAL, Audience(share=0.1), is_8_bit=True))
    for other in result("better"), result("better", "int8"):
        assert "not been compared as they would ship" in doubt([other], shipping, 2, True, "int8")
        assert not doubt([other, result("better", "int8", "average")], shipping, 2, True, "int8")


def test_harm_is_cleared_only_in_its_own_precision_or_in_the_one_that_ships():
    shipping = Shipping(target=RELEASE)
    assert doubt([result("better", "int8", "average"), result("worse")], shipping, 2, True)
    results = [result("better"), result("worse", "int8", "average")]
    assert not doubt(results, shipping, 2, True) and doubt(results, shipping, 2, True, "int8")
    assert doubt(results, Shipping(target=TRIAL), 2, True, "int8")


def test_harm_to_one_maker_counts_on_the_side_that_was_to_be_beaten():
    assert doubt([result("unclear", acme=-1, bolt=0)], Shipping(), 1, True)


async def test_a_comparison_that_waits_is_not_replaced_by_another_pair(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    for _ in range(2):
        await play(cluster, "default")
    await cli.text("compare", 2, "--against", 1)
    assert "wait for its end" in await cli.error("compare", 1, "--against", 0)
    assert (await cli.json("compare", 2, "--against", 1, "--phones", 77))["comparison"]["phones"] == 77


async def test_a_version_that_lost_to_another_models_is_not_released_unasked(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    await play(cluster, "default")
    await cli.text("init", "--from=default:1", "--name=rival")
    await cli.text("release", 1, "--precision=int8", DEFAULT)  # Phones know the guest by that number too.
    assert "8 bits" not in await cli.text("compare", 0, "--against=rival:0", DEFAULT)
    await play(cluster, "default")
    await cli.text("release", 2, DEFAULT)
    assert "worse than version rival:0" in await cli.error("release", 0, DEFAULT)


async def test_a_guests_verdict_outlasts_a_new_number_its_rival_and_a_first_adoption(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    await cli.text("init", "--from=default:0", "--name=worse")
    await play(cluster, "default")
    await cli.text("compare", "worse:0", "--against=1", DEFAULT)
    for _ in range(4):
        await play(cluster, "default")
    await cli.text("retention", "--versions", 1, "--receipt-days", 0, "--yes", DEFAULT)

    async def is_pruned():
        return 4 not in [each.version for each in (await cluster.status()).history]

    await until(is_pruned)
    await cli.text("end-round", "--yes", "--name=worse")
    for _ in range(2):
        number = (await cli.json("adopt", "worse:1", DEFAULT, "--yes"))["version"]
        assert "worse for 1" in await cli.error("release", number, DEFAULT)


@pytest.mark.parametrize("order", ["compare adopt delete", "adopt compare"])
async def test_an_experiments_verdict_follows_its_weights(cli, start_cluster, order):
    cli.use(cluster := await start_cluster())
    await cli.text("init", "--from=default:0", "--name=trial")
    for _ in range(2):
        await play(cluster, "trial")
    for step in order.split():
        if step == "compare":
            await cli.text("compare", 1, "--against=2", "--name=trial")
            await play(cluster, "trial")
        elif step == "adopt":
            for version in 1, 2:
                await cli.text("adopt", f"trial:{version}", DEFAULT, "--yes")
        else:
            await cli.text("models", "delete", "trial", "--yes")
    assert "trial:2: better for 0 of 1 makers, and worse for 1" in await cli.error("release", 1, DEFAULT)
    await cli.text("release", 2, DEFAULT)
    await cli.text("revert", 1, DEFAULT, "--yes")
    assert "version 2: better for 0 of 1 makers, and worse for 1" in await cli.error("release", 3, DEFAULT)


async def test_a_guests_verdict_holds_in_its_own_model_and_a_parents_progress_does_not(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    await cli.text("init", "--from=default:0", "--name=trial")
    await play(cluster, "default")
    await cli.text("compare", 1, "--against=0", DEFAULT)
    await play(cluster, "default")
    assert not await cluster.operator_of("trial").comparisons(0)
    await cli.text("compare", "trial:0", "--against=2", DEFAULT)
    await play(cluster, "default")
    assert "worse than version default:2" in await cli.error("release", 0, "--name=trial")


async def judge(cli, cluster, worse=1):
    """The experiment's phones find that version worse than its version 2."""
    await cli.text("compare", worse, "--against=2", "--name=trial")
    await play(cluster, "trial")


@pytest.fixture
async def experiment(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    await cli.text("init", "--from=default:0", "--name=trial")
    for _ in range(2):
        await play(cluster, "trial")
    return cluster


@pytest.mark.parametrize("worse", [0, 1])
async def test_a_verdict_holds_in_a_copy_and_through_it(cli, experiment, worse):
    await judge(cli, experiment, worse)
    await cli.text("init", f"--from=trial:{worse}", "--name=copy")
    assert "worse for 1" in await cli.error("release", 0, "--name=copy")
    await cli.text("adopt", "copy:0", DEFAULT, "--yes")
    assert "worse for 1" in await cli.error("release", 1, DEFAULT)


async def test_a_verdict_outlasts_its_model_and_a_restore_from_before_it(cli, experiment, start_cluster):
    await cli.text("adopt", "trial:1", DEFAULT, "--yes")
    older = (await cli.json("backup", "backup"))["index"]
    await judge(cli, experiment)
    await cli.text("models", "delete", "trial", "--yes")
    assert "worse for 1" in await cli.error("release", 1, DEFAULT)
    await cli.text("backup", "backup")
    cli.use(new := await start_cluster(checkpoint=None))
    await cli.text("restore", older)
    await new.ready()
    assert "worse for 1" in await cli.error("release", 1, DEFAULT)


async def test_a_verdict_outlasts_retention_in_its_own_model_too(cli, experiment):
    await cli.text("adopt", "trial:1", DEFAULT, "--yes")
    await judge(cli, experiment)
    for _ in range(2):
        await play(experiment, "trial")
    await cli.text("retention", "--versions=1", "--receipt-days=0", "--yes", "--name=trial")

    async def is_pruned():
        return 3 not in [each.version for each in (await experiment.operator_of("trial").status()).history]

    await until(is_pruned)
    assert "worse for 1" in await cli.error("release", 1, DEFAULT)
    await cli.text("adopt", "default:1", "--name=trial", "--yes")
    assert "worse for 1" in await cli.error("release", 6, "--name=trial")


async def test_a_rescue_finds_the_verdicts_of_a_model_that_it_loses(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    async with forgotten(cli, cluster):
        await cli.text("init", "--from=default:0", "--name=trial")
        for _ in range(2):
            await play(cluster, "trial")
        await cli.text("adopt", "trial:1", DEFAULT, "--yes")
        await judge(cli, cluster)
    await cli.text("resume", "--last-version=1", "--without-privacy")
    assert "worse for 1" in await cli.error("release", 1)


async def test_a_token_for_one_model_hears_of_harm_in_another_and_no_more(cli, experiment):
    await judge(cli, experiment)
    await cli.text("adopt", "trial:1", DEFAULT, "--yes")
    token = (await cli.text("token", "viewer", DEFAULT)).strip()
    results = await OperatorClient(experiment.urls, token).comparisons(1)
    assert "trial" not in repr(results) and not any(one.makers for one in results)
    assert "speaks against version 1" in doubt(results, Shipping(), 1, True)


def test_only_harm_that_stands_is_kept_and_not_without_bound():
    def kept(*results, rival=lambda _: "old"):
        found = []
        for number, one in results:
            one = replace(one, comparison=replace(one.comparison, round=number))
            found = foreign_verdicts.with_result(found, Judged(one, ("new", rival(number))), "new")
        return [(one.result.comparison.round, *one.result.makers) for one in found]

    both = 1, result("worse", acme=1, bolt=1)
    assert kept(both, (2, result("better"))) == [(1, "bolt")]
    assert kept(both, (2, result("better")), (3, result("unclear", bolt=0))) == []
    assert kept(both, (0, result("better")), both, (2, result("better", "int8"))) == [(1, "acme", "bolt")]
    assert len(kept(*((n, result("worse")) for n in range(50)), rival=str)) == foreign_verdicts.MOST_KEPT


def test_no_other_models_result_hides_harm():
    def made_in(model, one):
        asked = replace(
            one.comparison, candidate=replace(TRIAL, model=model), against=replace(RELEASE, model=model)
        )
        return Judged(replace(one, comparison=asked), ("new", "old"))

    weights = foreign_verdicts.Weights(TRIAL, ("new",)), foreign_verdicts.Weights(RELEASE, ("old",))
    worse, own = result("worse"), [result("unclear")]
    forgotten = replace(worse, comparison=replace(worse.comparison, round=9))
    void = ComparisonResult(worse.comparison, unreadable=True, is_void=True)
    for judged, asks in (
        (made_in("de.1", worse), True),
        (made_in("", forgotten), True),
        (made_in("de.1", void), False),
    ):
        more = foreign_verdicts.harm([judged], *weights, own, lambda _: True)
        assert bool(doubt([*own, *more], Shipping(target=RELEASE), 2, True)) == asks


async def test_a_verdict_follows_an_export_into_another_layout(cli, experiment):
    await judge(cli, experiment)
    for version in 1, 2:
        await cli.text("export", f"out-{version}", f"--version={version}", "--name=trial")
        layout = "--layers=blocks.{n}", "--freeze=embedding", "--freeze=blocks.3"
        await cli.text("init", f"out-{version}", f"--name=again-{version}", *layout)
    await cli.text("release", 0, "--name=again-2")
    await cli.text("adopt", "again-1:0", "--name=again-2", "--yes")
    for version in 0, 1:
        assert "worse for 1" in await cli.error("release", version, f"--name=again-{version + 1}")


async def test_a_verdict_in_another_layout_comes_back_to_the_exports_source(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    found, source = [await cluster.operator.manifest(0)], "default"
    for name, freeze in ("other", ["--freeze=blocks.3"]), ("third", ["--freeze=embedding"]), ("back", []):
        await cli.text("export", name, "--version=0", f"--name={source}")
        await cli.text("init", name, f"--name={name}", "--layers=blocks.{n}", *freeze)
        found.append(await cluster.operator_of(source := name).manifest(0))
    assert len({identity(one) for one in found}) == 3
    assert all(set(identities(found[0])) <= set(identities(one)) for one in found)


def test_beating_version_0_pushes_out_no_result_that_other_models_heed():
    first, later = (VersionRef(number, f"v{number}", "", "exp.1") for number in (0, 5))

    def asks(*results):
        kept = []
        for number, (one, sides, weights) in enumerate(results, 1):
            one = replace(one, comparison=Comparison(number, *sides, 60, "average"))
            kept = foreign_verdicts.with_result(kept, Judged(one, weights), "old")
        own = foreign_verdicts.Weights(TRIAL, ("old",))
        return any(foreign_verdicts.harm(kept, own, None, [], lambda _: True))

    def progress(rival, verdict="better"):
        return result(verdict), (later, first), (rival, "old")

    harm = result("worse"), (first, later), ("old", "new")
    assert asks(harm) and not asks(progress("new")) and not asks(harm, progress("new", "unclear"))
    many = map(progress, map(str, range(foreign_verdicts.MOST_KEPT)))
    assert (asks(harm, progress("new")), asks(harm, *many)) == (True, True)


def test_beating_a_later_model_of_the_same_name_clears_no_loss():
    def against(model, verdict):
        asked = Comparison(3, TRIAL, replace(RELEASE, model=GUEST), 60, "average", Origin(model, 1))
        return replace(result(verdict), comparison=asked)

    for winner, asks in ("exp.1", False), ("exp.2", True):
        results = [against(winner, "better"), against("exp.1", "worse")]
        assert bool(doubt(results, Shipping(), 2, True)) == asks
