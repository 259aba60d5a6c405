"""secrets.sh says that all is well, and leaves out of a host's Secret every file that is a link or in a
subfolder.

Needs .tools/kubernetes. About 30 s. A public certificate is put under `[tls]` as docs/operations.md says: as
links to certbot's files on aggregator-1, and in a subfolder on aggregator-2. Each aggregator is then started
on the files of its Secret. --control: they are plain files.
"""

import base64
import shutil
import subprocess
import tomllib

from tests.known_issues.rigs import contracts as rig
import tomli_w

from layerfold.local.ports import Ports
from layerfold.trust.authority import Authority


async def case(folder):
    certs, ports = rig.certs(rig.tutorial_certs(folder / "certs"), "--data-dir", folder / "data"), Ports()
    public = Authority.open_or_create(folder / "certbot").issue("public", ["fold.example"], for_phones=True)
    for host, inner in ("aggregator-1", ""), ("aggregator-2", "" if rig.CONTROL else "public/"):
        (place := certs / "hosts" / host).joinpath(inner).mkdir(exist_ok=True)
        tls = {"cert": f"{inner}fullchain.pem", "key": f"{inner}privkey.pem"}
        for name, source in (tls["cert"], public.cert), (tls["key"], public.key):
            shutil.copy(source, place / name) if inner or rig.CONTROL else (place / name).symlink_to(source)
        port, path = ports.reserve(), place / "aggregator.toml"
        here = {"listen": f"127.0.0.1:{port}", "peer_address": f"127.0.0.1:{port + 1}"}
        here["storage"] = [f"https://127.0.0.1:{ports.reserve()}"]
        path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | here | {"tls": tls}))
    async with rig.kubernetes_in(folder, machines=1) as kubernetes:
        release = rig.Release(kubernetes, "fl", certs)
        if (done := release.attempt(rig.CHART.parent / "secrets.sh", certs)).returncode:
            assert not rig.CONTROL and "aggregator-" in done.stderr, done.stderr
            return f"secrets.sh refused: {done.stderr.strip()[:200]}"
        if "aggregator-" in done.stderr:
            return f"secrets.sh warned: {done.stderr.strip()[:200]}"
        secrets, failures = release.get("secrets"), []
    for host in "aggregator-1", "aggregator-2":
        (mounted := folder / host).mkdir()
        for name, data in secrets[f"layerfold-{host}"]["data"].items():
            (mounted / name).write_bytes(base64.b64decode(data))
        try:
            words = ["layerfold", "aggregator", "--config", mounted / "aggregator.toml"]
            failures.append(subprocess.run(words, capture_output=True, text=True, timeout=10).stderr.strip())
            rig.say(host, "exited:", failures[-1][-300:])
            assert "TLS files" in failures[-1]
        except subprocess.TimeoutExpired:
            rig.say(host, "runs")
    if failures:
        raise rig.Bug(
            f"secrets.sh exited with 0, and {len(failures)} of 2 aggregators cannot start on their Secrets"
        )
    return "2 of 2 aggregators start on their Secrets"


rig.run(case)
