"""What makers, viewers and scorers can see and prove."""

import json

import msgspec
import tomli_w
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from layerfold import storage
from layerfold.protocol import receipts, records, tokens, weights
from layerfold.trust import keys
from tests.trust.callers import call, layerfold, marked, phone_of, published

SCORE = {"loss": 1.5, "top1": 0.1, "top3": 0.2}


async def test_a_maker_checks_its_receipts_offline_and_sees_no_others(start_cluster, tmp_path):
    cluster = await start_cluster(makers=("acme", "rival"))
    root_key, config = (
        tokens.public_hex(keys.create_key(tmp_path / "root")),
        ("--config", cluster.config_path),
    )
    await layerfold("keys", "endorse", tmp_path / "root", *config)
    own = [await phone_of(cluster, "acme", name).take_part() for name in ("-p1", "p2")]
    others = [await phone_of(cluster, "rival", name).take_part() for name in ("secret-1", "secret-2")]
    await published(cluster.operator, 1)
    async with storage.connect(cluster.storage_urls) as nodes:
        secrets = (await nodes.ledger.read(records.SECRETS)).decoded(records.SECRETS, records.Secrets)
    proof, held = tmp_path / "proof.json", tmp_path / "held.json"
    listed = await layerfold("receipts", 1, "--maker", "acme", "--proof", proof, "--json", *config)
    assert json.loads(listed.stdout) == json.loads(msgspec.json.encode(own))
    text = proof.read_text()
    assert not [word for r in others for word in (r.maker, r.phone) if word in text]
    await cluster.aggregators[0].stop()

    async def check(given, encoding="utf-8", key=root_key):
        held.write_text("\r\n".join(msgspec.json.encode(each).decode() for each in given), encoding)
        done = await layerfold("check-receipts", proof, held, "--root-key", key, "--json")
        return done.returncode, json.loads(done.stdout) if done.stdout else done.stderr

    code, found = await check([*own, own[0], others[0]], "utf-16")
    assert (code, found["in_record"], found["of_others"], found["not_held"]) == (0, 2, 1, 0)

    bare = [replace(each, signature="") for each in own]  # As release 0.1.0's client saves them.
    code, found = await check(bare)
    assert (code, found["in_record"], found["not_signed"]) == (0, 2, [])
    code, found = await check([replace(bare[0], phone="invented")])
    assert (code, found["not_signed"]) == (1, ["invented"])

    dropped = receipts.sign(replace(own[0], phone="dropped"), weights.signing_key(secrets))
    code, found = await check([own[0], dropped, replace(own[1], examples=999)])
    assert (code, found["missing"], found["not_signed"], found["not_held"]) == (1, ["dropped"], ["p2"], 1)

    assert "not signed by root_key" in (await check(own, key="ab" * 32))[1]
    padded = json.loads(text)
    padded["statements"].append(receipts.statement(dropped))
    proof.write_text(json.dumps(padded))
    assert "not in the record" in (await check([dropped]))[1]


async def test_each_role_gets_only_its_own_routes_and_figures(start_cluster, tmp_path):
    cluster = await start_cluster(makers=("acme", "rival"))
    url, config = cluster.urls[0], ("--config", cluster.config_path)
    for maker, name in [("acme", "a"), ("rival", "a"), ("rival", "b"), ("rival", "c")]:
        await phone_of(cluster, maker, name).take_part()
    await published(cluster.operator, 1)
    evaluation = {"version": 1, "overall": SCORE, "makers": {"acme": SCORE, "rival": SCORE | {"loss": 9.25}}}
    stranger = tokens.public_hex(Ed25519PrivateKey.generate())
    routes = {
        "status": ("GET", "admin/status", None),
        "score": ("POST", "admin/evaluations", evaluation),
        "pause": ("POST", "admin/pause", None),
        "settings": ("PATCH", "admin/settings", {"goal": 9}),
        "release": ("POST", "admin/release", {"version": 1}),
        "add key": ("PUT", f"admin/makers/acme/keys/{stranger}", None),
        "receipts": ("GET", "receipts/1", None),
        "proof": ("GET", "receipts/1/proof", None),
        "figures": ("GET", "maker", None),
    }
    roles = {
        ("viewer",): {"status"},
        ("scorer",): {"status", "score"},
        ("maker", "--maker", "acme"): {"receipts", "proof", "figures"},
    }
    for role, allowed in roles.items():
        token = (await layerfold("token", *role, *config)).stdout
        (tmp_path / role[0]).write_text(token, "utf-8-sig")
        for name, (method, path, body) in routes.items():
            headers = await marked(cluster, path)
            code, _ = await call(f"{url}/v1/{path}", method, token.strip(), json=body, headers=headers)
            assert code == (200 if name in allowed else 403), (role, name)

    figures = (await layerfold("figures", "--maker", "acme", "--json", *config)).stdout
    last = json.loads(figures)["history"][-1]
    assert (last["version"], last["phones"], last["by_layer"], last["score"]["loss"]) == (
        1,
        1,
        [1, 0, 0, 0],
        1.5,
    )
    assert "rival" not in figures and "9.25" not in figures

    limited = tmp_path / "viewer.toml"
    limited.write_text(tomli_w.dumps({"aggregators": cluster.urls, "token_file": "viewer"}))
    assert json.loads((await layerfold("status", "--json", "--config", limited)).stdout)["version"] == 1
    assert "forbidden" in (await layerfold("pause", "--config", limited)).stderr


async def test_one_key_cannot_have_two_holders(start_cluster):
    cluster = await start_cluster(makers=("acme",))
    for key, holder in ((cluster.maker_keys["acme"], "acme"), (cluster.operator_key, "the operator")):
        path = f"/v1/admin/makers/rival/keys/{tokens.public_hex(key)}"
        code, answer = await call(
            cluster.urls[0] + path, "PUT", cluster.operator_token, headers=await marked(cluster)
        )
        assert code == 400 and f"belongs to {holder}" in answer["message"]
    assert list((await cluster.status()).makers) == ["acme"]
