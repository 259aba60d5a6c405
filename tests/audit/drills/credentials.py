"""Each credential is renewed or replaced, and apps that ship with only the root's key carry on."""

import asyncio
import shutil
import ssl
from datetime import UTC, datetime, timedelta
from urllib.parse import urlsplit

import tomli_w
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.serialization import Encoding, load_pem_private_key

from tests.audit.cluster import LAYERFOLD
from tests.audit.drills.drill import MAKERS, Drill, check_expected, one
from tests.audit.faults import ended
from tests.audit.old_phones import THIS_RELEASE, version_of


def backdate(path, authority, days):
    """The same certificate, as if it had been made that long ago."""
    old, key = x509.load_pem_x509_certificate(path.read_bytes()), load_pem_private_key(authority, None)
    made = datetime.now(UTC) - timedelta(days)
    lasts = old.not_valid_after_utc - old.not_valid_before_utc
    fields = old.issuer, old.subject, old.public_key(), x509.random_serial_number(), made, made + lasts
    new = x509.CertificateBuilder(*fields, list(old.extensions))
    digest = old.signature_hash_algorithm and hashes.SHA256()
    path.write_bytes(new.sign(key, digest).public_bytes(Encoding.PEM))


class Credentials(Drill):
    async def run(self):
        await self.init({"privacy": "off", "return_rate": 0.2})
        await self.must("keys", "endorse", "root.pem")
        await self.apps_take_part("at first")
        await self.replace_under_an_upload()
        await self.renew()
        await self.new_authority()
        await self.replace_all()
        await self.lesser_roles()
        await self.adopt()
        await self.rotate()
        self.record.add("finished")

    async def apps_take_part(self, case):
        """One of each release that knows a root key, with the keyring that it saved. And a new one."""
        releases = [THIS_RELEASE, *(old for old in self.old_releases if version_of(old) != "0.1.0")]
        apps = [(release, version_of(release)) for release in releases] + [(THIS_RELEASE, case)]
        for release, name in apps:
            self.expect("no_app_release", f"{name}, {case}", "counted", await self.launch(name, release))
        self.expect(
            "no_app_release", f"the round {case}", len(apps), (await self.play_round(0))["round"]["phones"]
        )

    async def replace_under_an_upload(self):
        root, config = self.cluster.folder / "root.pem", self.cluster.config
        replace = [*LAYERFOLD, "keys", "replace", str(root), "--config", str(config)]
        self.expect("spans_keys", "an upload", "counted", await self.launch("spans", meanwhile=replace))
        self.expect("spans_keys", "its round", 1, (await self.play_round(0))["round"]["phones"])

    async def serves_its_file(self, node):
        address, name = urlsplit(node.url), "phones.crt" if node.role == "aggregator" else "cluster.crt"
        _, writer = await asyncio.open_connection(address.hostname, address.port, ssl=self.phones.tls)
        served = writer.get_extra_info("ssl_object").getpeercert(True)
        writer.transport.abort()
        return served == ssl.PEM_cert_to_DER_cert(node.config.with_name(name).read_text())

    async def renew(self):
        """No server is restarted."""
        cluster, certs = self.cluster, self.cluster.folder / "certs"

        async def reloaded():
            return all([await self.serves_its_file(node) for node in cluster.nodes])

        paths = [path for path in certs.glob("hosts/*/*.crt") if path.name != "ca.crt"]
        for path in paths:
            backdate(path, (certs / "authority" / "ca.key").read_bytes(), days=40)
        await self.faults.until("the older certificates to be served", reloaded)
        before = {path: path.read_bytes() for path in paths}
        await cluster.certs()
        kept = [str(path) for path in paths if path.read_bytes() == before[path]]
        self.expect("renewed", "certificates that were not renewed", [], kept)
        await self.faults.until("the renewed certificates to be served", reloaded)
        await self.apps_take_part("with renewed certificates")

    async def restart(self):
        for node in self.cluster.aggregators + self.cluster.stores:
            await self.faults.terminate(node)
        self.faults.start(self.cluster.nodes)
        await self.connect()
        await self.faults.ready(self.cluster.nodes)

    async def new_authority(self):
        before = self.cluster.ca.read_bytes()
        await self.cluster.certs("--new-authority")
        self.expect("no_app_release", "the authority is new", True, self.cluster.ca.read_bytes() != before)
        await self.restart()
        await self.must("keys", "endorse", "root.pem")
        await self.apps_take_part("under a new authority")

    async def replace_all(self):
        before, certs = self.cluster.ca.read_bytes(), self.cluster.folder / "certs"
        copies = list(certs.rglob("ca.crt"))

        async def written():
            return running.done() or all(path.read_bytes() != before for path in copies)

        running = asyncio.ensure_future(self.must("keys", "replace-all", "certs", "root.pem", "--yes"))
        await self.faults.until("new folders", written)
        await asyncio.sleep(2)
        await self.restart()
        await self.faults.until("keys replace-all", lambda: ended(running))
        running.result()
        await self.must("resume")
        await self.apps_take_part("with every key replaced")

    async def holder_of(self, role):
        """The options of someone who has only a token."""
        folder = self.cluster.folder
        (folder / f"{role}.token").write_text(await self.cluster.command("token", role))
        settings = {
            "aggregators": self.phones.urls,
            "ca": str(self.cluster.ca),
            "token_file": f"{role}.token",
        }
        (folder / f"{role}-only.toml").write_text(tomli_w.dumps(settings))
        return "--config", f"{role}-only.toml"

    async def may(self, *words):
        return await self.command(*words) is not None

    async def lesser_roles(self):
        acts = ["pause"], ["release", 1], ["pin", 1], ["settings", "--set", "goal=99"], ["end-round", "--yes"]
        acts += (
            ["revert", 1, "--yes"],
            ["retention", "--versions", 9, "--yes"],
            ["makers", "add", "x", "x.pem.pub"],
        )
        await self.must("keys", "generate", "x.pem")
        for role in ("viewer", "scorer"):
            holder = await self.holder_of(role)
            self.expect("roles", f"a {role}'s status", True, await self.may("status", *holder))
            allowed = await asyncio.gather(*(self.may(*words, *holder) for words in acts))
            self.expect("roles", f"a {role}'s commands", [False] * len(acts), allowed)
        # Or they might all have failed for another reason.
        holder = await self.holder_of("operator")
        allowed = [await self.may(*words, *holder) for words in acts]
        self.expect("roles", "an operator's commands", [True] * len(acts), allowed)
        await self.must("resume")

    async def adopt(self):
        """The old key is lost."""
        holders = [await self.holder_of(role) for role in ("viewer", "scorer", "operator")]
        await self.must("keys", "generate", "operator-2.pem")
        shutil.copy(self.cluster.folder / "operator-2.pem", self.cluster.config.with_name("operator.key"))
        await self.must("keys", "adopt")
        await self.faults.until("the new operator key to be taken", lambda: self.may("status"))
        await asyncio.sleep(2)
        allowed = [await self.may("status", *holder) for holder in holders]
        self.expect("replaced", "tokens of the old operator key", [False] * len(holders), allowed)

    async def rotate(self):
        maker, phones = MAKERS[2], self.phones
        await self.must("keys", "generate", "new.pem")
        await self.must("makers", "rotate", maker, "new.pem.pub")
        for url in phones.urls:
            for name, due in ((maker, 401), ("new", 200)):
                headers = {"Authorization": f"Bearer {self.phones.sign(self.key(name), 'maker', maker)}"}
                async with phones.session.get(f"{url}/v1/receipts/1", headers=headers) as answer:
                    self.expect("replaced", f"the key {name} of a maker", due, answer.status)

    @staticmethod
    def check(history, data, report):
        check_expected(history, report)

    @staticmethod
    def corruptions():
        def lock_an_app_out(events, data):
            one(events[::-1], "expected", due="counted")["got"] = "Unavailable"

        yield "no_app_release", lock_an_app_out
