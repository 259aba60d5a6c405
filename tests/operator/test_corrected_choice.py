"""A choice of privacy that is corrected before anyone is invited."""

from tests.aggregator.phones import until


async def test_a_choice_that_is_corrected_before_resume_costs_nothing(cli, start_cluster, off_loopback):
    cli.use(cluster := await start_cluster(checkpoint=None, aggregator_settings={"proxy_ends_tls": True}))
    await cli.text(*off_loopback)
    await cluster.ready()
    await cli.text("settings", "--set=goal=5000", "--set=fleet=2000000", "--set=privacy.epsilon=8")

    async def is_published():
        return (await cluster.operator.version()).version == 1

    await until(is_published)
    await cli.text("settings", "--set=privacy.epsilon=1")
    await cli.text("resume")
    assert (await cluster.status()).privacy.rho == 0
