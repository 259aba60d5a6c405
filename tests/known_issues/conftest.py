from tests.operator.conftest import cli, train_round  # noqa: F401
