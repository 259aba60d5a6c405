"""Compiles the Kotlin of docs/phone.md, and runs it on the JVM against a real cluster."""

import asyncio
import os
import re
from asyncio.subprocess import PIPE
from pathlib import Path

import pytest
from msgspec.structs import replace

from benchmarks.phone_task import RUNTIME
from layerfold.models.layers import Patterns
from layerfold.models.sources import open_checkpoint
from layerfold.protocol import tokens
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.recipe import RecipeSettings
from tests.kit import apps
from tests.kit.keyboards import learned
from tests.kit.native import BUILD, needs_library
from tests.trust.callers import model_of

ROOT = Path(__file__).parents[2]
KOTLINC = ROOT / ".tools/kotlin/libexec/kotlin/bin/kotlinc"
IMPORTS = "import java.io.File\nimport java.util.concurrent.TimeUnit\nimport layerfold.*\n"
pytestmark = [
    needs_library,
    apps.needs_java,
    pytest.mark.skipif(not KOTLINC.exists(), reason="`make kotlin`"),
]


async def compiled(classes, folder):
    blocks = re.findall(r"```kotlin\n(.*?)```", (ROOT / "docs/phone.md").read_text(), re.DOTALL)
    (source := folder / "Manual.kt").write_text(IMPORTS + "".join(blocks))
    sources, jar = [source, ROOT / "tests/kit/Stubs.kt"], folder / "app.jar"
    options = ["-J-XX:TieredStopAtLevel=1", "-nowarn", "-include-runtime", "-cp", classes, "-d", jar]
    assert not await (await asyncio.create_subprocess_exec(KOTLINC, *options, *sources)).wait()
    return f"{classes}:{jar}"


async def test_the_manuals_app_trains_on_strings_suggests_words_and_is_rolled_back(
    cli, start_cluster, tiny_settings, tmp_path, tmp_path_factory
):
    compiling = asyncio.create_task(compiled(apps.java_classes(tmp_path_factory.getbasetemp()), tmp_path))
    for part in await asyncio.to_thread(learned):
        part.save_pretrained(tmp_path / "model")
    budget = BudgetSettings(epsilon=8, rounds=12, layers=2)
    settings = replace(tiny_settings, goal=1, quorum=1, recipe=RecipeSettings(window=16), privacy=budget)
    cli.use(
        cluster := await start_cluster(settings, open_checkpoint(str(tmp_path / "model"), Patterns(), {}))
    )
    await apps.endorse(cluster)
    assert "not strings" not in await cli.text("kit")
    assert "of its first choices" in await cli.text("release", 0, "--runnable")
    await cli.text("export", tmp_path / "export", "--release")
    (tmp_path / "libonnxruntime.so").symlink_to(RUNTIME)
    given = {
        "server": cluster.urls[0],
        "root_key": tokens.public_hex(apps.ROOT),
        "cluster": await cluster.operator.cluster_id(),
        "token": tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="kotlin"),
        "built_in": tmp_path / "export/model.onnx",
        "folder": tmp_path / "app",
        "java.library.path": BUILD,
        "file.encoding": "UTF-8",
        "stdout.encoding": "UTF-8",
    }
    java = [
        "java",
        "-Xcheck:jni",
        *(f"-D{name}={value}" for name, value in given.items()),
        "-cp",
        await compiling,
    ]
    app = await asyncio.create_subprocess_exec(
        *java, "StubsKt", stdin=PIPE, stdout=PIPE, env=os.environ | {"LD_LIBRARY_PATH": str(tmp_path)}
    )

    async def work():
        app.stdin.write(b"\n")
        said = (await app.stdout.readuntil(b"words ") + await app.stdout.readline()).decode()
        assert (
            "words [tomorrow 1, Grüße 3]" in said
            and "scheduled APPEND_OR_REPLACE" in said
            and "JNI" not in said
        )
        return said

    try:
        said, file = await work(), (await cluster.operator.shipping()).target.runnable
        assert "read\n" in said and f"model {file.name}" in said
        assert (await model_of(cluster, 1)).manifest.round.phones == 1
        assert [path.read_bytes() for path in tmp_path.glob("app/**/*-runnable.*")] == [
            given["built_in"].read_bytes()
        ]
        await cli.text("release", 1, "--no-runnable")
        assert "model model.onnx" in await work()
        await cli.text("rollback")
        assert f"model {file.name}" in await work()
        app.stdin.close()
        assert b"IOException: damaged: there is no file missing" in (await app.communicate())[0]
    finally:
        if app.returncode is None:
            app.kill()
