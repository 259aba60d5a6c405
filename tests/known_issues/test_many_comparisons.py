import pytest

from tests.operator.test_scores import worse_trial  # noqa: F401


@pytest.mark.xfail(reason="a pair keeps its last eight comparisons, with a result or not")
async def test_comparisons_with_no_result_push_out_no_verdict(cli, worse_trial):  # noqa: F811
    for _ in range(9):
        await cli.text("compare", 1)
        await cli.text("end-round")
    assert "worse for 2" in await cli.error("release", 1, "--share", "99%")
