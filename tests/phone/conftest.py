import asyncio
import importlib.util

import pytest
from msgspec.structs import replace

collect_ignore_glob = [] if importlib.util.find_spec("onnxscript") else ["*"]  # The `kit` extra.


@pytest.fixture(scope="session")
def version(tmp_path_factory):
    from tests.kit.phones import llama, version_of

    return version_of(llama(), tmp_path_factory.mktemp("llama"))


@pytest.fixture
def host():
    return "curl"


@pytest.fixture
def phone_in(start_cluster, tiny_settings, maskable_settings, host, tmp_path, tmp_path_factory):
    """`await phone_in(settings, **options)` gives a cluster with a kit, and the one phone of its round."""
    from tests.kit import apps

    async def start(settings=(), **options):
        changes = {"goal": 1, "quorum": 1, "recipe": apps.EXACT, **dict(settings)}
        chosen = replace(maskable_settings if "masks" in changes else tiny_settings, **changes)
        cluster = await start_cluster(checkpoint=None, **options)
        late = cluster.aggregators if chosen.masking else []  # so that the first round's terms name the kit
        await asyncio.gather(*(node.kill() for node in late))
        await cluster.init(apps.model().checkpoint, chosen)
        await apps.endorse(cluster)
        await apps.publish_kit(cluster, apps.model().kit)
        await asyncio.gather(*(node.start() for node in late))
        await cluster.ready()
        return cluster, await apps.App.of(cluster, tmp_path, classes)

    classes = apps.java_classes(tmp_path_factory.getbasetemp()) if host == "java" else None
    return start
