import importlib.util

import pytest

collect_ignore_glob = [] if importlib.util.find_spec("onnxscript") else ["*"]  # The `kit` extra.


@pytest.fixture(scope="session")
def version(tmp_path_factory):
    from tests.kit.phones import llama, version_of

    return version_of(llama(), tmp_path_factory.mktemp("llama"))
