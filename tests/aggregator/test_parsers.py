"""Properties of our own parsers, and a mutation fuzzer. Only a `Refusal` may come out of them.

`LAYERFOLD_FUZZ_CASES` sets the fuzzer's length.
"""

import base64
import contextlib
import json
import os
import random
import time

import jwt
import ml_dtypes
import msgspec
import numpy as np
import pytest
import safetensors
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from layerfold.aggregator.http import plain_requests
from layerfold.aggregator.http.answers import json_body
from layerfold.learning import fixed_point
from layerfold.protocol import codes, names, tensors, tickets, tokens
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.messages import CheckIn, Profile
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.update import UpdateFormat
from layerfold.support.heard import Heard
from tests.kit.bodies import encode_update
from tests.kit.mutations import mangled

CASES = int(os.environ.get("LAYERFOLD_FUZZ_CASES", 4000))
KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
KEY_ID = tokens.key_id(tokens.public_hex(KEY))
MAKERS = {"acme": {KEY_ID: tokens.public_hex(KEY)}}
LAYOUT = Layout(
    tuple(Layer(f"l{i}", (TensorSpec(f"w{i}", (2, 2)), TensorSpec(f"é{i}", ()))) for i in range(3))
)
FORMAT = UpdateFormat(LAYOUT, max_layers=2)
ODD_VALUES = [
    None,
    True,
    -1,
    0,
    1,
    4,
    1.0,
    1.5,
    1e308,
    2**48,
    2**63,
    2**64,
    10**400,
    float("nan"),
    float("inf"),
]
ODD_VALUES += [
    "",
    "1",
    "F32",
    "I8",
    "U8",
    "F64",
    "\ud800",
    "a\n",
    "x" * 300,
    [],
    [0],
    [[]],
    [0, 0],
    [2**48] * 3,
    {},
    {"": 1},
]

property_test = settings(max_examples=100, database=None)
name_texts = st.text("aZ09._-", min_size=1, max_size=64)
profiles = st.builds(Profile, st.integers(1, 65_535), st.integers(0, 65_535), st.integers(0, 7))


def twisted(value, rng):
    """A copy of a JSON value, with one part replaced, dropped or added."""
    if not (isinstance(value, dict | list) and value) or rng.random() < 0.1:
        return rng.choice(ODD_VALUES)
    copy, key = value.copy(), rng.choice(list(value) if isinstance(value, dict) else range(len(value)))
    if (draw := rng.random()) < 0.1:
        del copy[key]
    elif draw < 0.2 and isinstance(copy, dict):
        copy[rng.choice(["extra", "nbf", "iat", "jti", "crit", "b64", "w2"])] = rng.choice(
            [copy[key], *ODD_VALUES]
        )
    else:
        copy[key] = twisted(copy[key], rng)
    return copy


def mutated_json(text, rng):
    return mangled(text, rng) if rng.random() < 0.5 else json.dumps(twisted(json.loads(text), rng)).encode()


def accepted(parse, mutants):
    """Each mutant that parses, with its result. Both outcomes must occur, or the fuzzer is too blunt."""
    results, refusals = [], 0
    for mutant in mutants:
        try:
            results.append((mutant, parse(mutant)))
        except Refusal as refusal:
            refusals += 1
            assert len(msgspec.json.encode(refusal.problem)) < 2000
        except Exception as error:
            pytest.fail(f"{error!r} from {mutant!r}")
    assert results and refusals
    return results


def without_unread_parts(body):
    """Unlike the library, we skip unknown fields and all but the last of repeated keys, and allow -0."""
    end = 8 + int.from_bytes(body[:8], "little")
    repeats = []

    def table(pairs):
        repeats.append(len(pairs) - len(dict(pairs)))
        return dict(pairs)

    entries = json.loads(body[8:end].decode(errors="replace"), object_pairs_hook=table)
    tensor_names = entries.keys() - {"__metadata__"}
    has_unknown_field = any(len(entries[name]) > 3 for name in tensor_names)
    assert any(repeats) or has_unknown_field or b"-0" in body[8:end], f"no excuse for {body!r}"
    for name in tensor_names:
        entries[name] = {field: entries[name][field] for field in ("dtype", "shape", "data_offsets")}
    header = json.dumps(entries).encode()
    return len(header).to_bytes(8, "little") + header + body[end:]


def test_fuzzed_updates_are_refused_or_read_as_the_safetensors_library_reads_them():
    rng, values = random.Random(0), np.arange(5, dtype=np.float32)
    seeds = [
        encode_update(LAYOUT, {0: values, 1: -values}, 7, wire) for wire in ("float32", "bfloat16", "int8")
    ]
    packed = {spec.name: codes.encode_int4(values[: spec.size]) for spec in LAYOUT.layers[0].tensors}
    seeds.append(tensors.encode(packed, {"examples": "7"}))

    def mutant():
        body = rng.choice(seeds)
        if rng.random() < 0.3:
            return mangled(body, rng)
        end = 8 + int.from_bytes(body[:8], "little")
        header = mutated_json(body[8:end], rng)
        return len(header).to_bytes(8, "little") + header + body[end:]

    def check(body):
        try:
            ours = tensors.view(body).tensors
        except Refusal:
            with contextlib.suppress(safetensors.SafetensorError):
                dtypes = {tensor["dtype"] for _, tensor in safetensors.deserialize(body)}
                assert dtypes - tensors.DTYPES.keys(), "we refuse a file that the library reads"
            raise
        for layer, layer_values in FORMAT.parse(body).layers.items():
            fixed_point.scale(layer, layer_values, weight=3, clip=1.0)
        return ours

    for body, ours in accepted(check, (mutant() for _ in range(3 * CASES))):
        try:
            theirs = safetensors.deserialize(body)
        except safetensors.SafetensorError:
            theirs = safetensors.deserialize(without_unread_parts(body))
        assert {name: (t.dtype, list(t.shape), bytes(t.data)) for name, t in ours.items()} == {
            name: (t["dtype"], t["shape"], bytes(t["data"])) for name, t in theirs
        }


def test_a_usual_header_is_recognised_and_any_that_is_gets_the_verdict_of_a_full_reading():
    shapes, rng = [(64, 16), (2, 512), (3,)], random.Random(0)
    specs = [tuple(TensorSpec(f"{i}.{j}", shape) for j, shape in enumerate(shapes)) for i in range(3)]
    layout = Layout(tuple(Layer(str(i), own) for i, own in enumerate(specs)))
    quick, full = UpdateFormat(layout, max_layers=2), UpdateFormat(layout, max_layers=2)
    full._usual.read = lambda *_: None
    values = np.arange(layout.layers[0].size, dtype=np.float32)
    seeds = {
        encode_update(layout, dict.fromkeys(layers, values), examples, wire): len(layers) <= 2
        for wire in ("float32", "bfloat16", "int4", "factored")
        for layers, examples in (([1], 7), ([0, 2], 7), ([0, 1, 2], 7), ([2], 0))
    }
    assert {seed: bool(quick._usual.read(memoryview(seed), 2)) for seed in seeds} == seeds

    def verdict(form, body):
        try:
            return form.parse(body)
        except Refusal as refusal:
            return str(refusal)

    for seed in rng.choices(list(seeds), k=2 * CASES):
        end = 8 + int.from_bytes(seed[:8], "little")
        header, payload = (
            mangled(seed[8:end], rng),
            rng.choice([seed[end:]] * 8 + [seed[end + 1 :], seed[7:]]),
        )
        body = len(header).to_bytes(8, "little") + header + payload
        assert verdict(quick, body) == verdict(full, body)


def test_fuzzed_tickets_are_refused():
    rng = random.Random(0)
    good = tickets.issue(tickets.Ticket(7, "acme", "p", KEY_ID, Profile(4)), bytes(32))
    mutants = [mangled(good.encode(), rng).decode(errors="surrogateescape") for _ in range(CASES)]
    assert {text for text, _ in accepted(lambda text: tickets.verify(text, bytes(32)), mutants)} == {good}


def test_fuzzed_tokens_are_refused_or_name_the_same_phone():
    rng, good = random.Random(0), tokens.sign(KEY, "phone", maker="acme", subject="p")
    mutants = [mangled(good.encode(), rng).decode(errors="surrogateescape") for _ in range(CASES)]
    mutants += [good[:-1] + chr(code) for code in range(128)]  # Four bits of its last letter are spare.
    taken = accepted(lambda text: tokens.verify(text, MAKERS, {}), mutants)
    assert set(taken) == {(good, ("phone", "acme", "p", KEY_ID, ()))}


def test_a_maker_that_signs_nonsense_gets_a_refusal_or_a_well_formed_phone():
    rng = random.Random(0)
    header = json.dumps({"alg": "EdDSA", "typ": "JWT", "kid": KEY_ID}).encode()
    claims = json.dumps(
        {"aud": "layerfold:phone", "iss": "acme", "sub": "p", "exp": int(time.time()) + 3600}
    ).encode()

    def mutant():
        parts = rng.choice([(mutated_json(header, rng), claims), (header, mutated_json(claims, rng))])
        text = b".".join(base64.urlsafe_b64encode(part).rstrip(b"=") for part in parts)
        return (text + b"." + base64.urlsafe_b64encode(KEY.sign(text)).rstrip(b"=")).decode()

    mutants, key = (mutant() for _ in range(CASES)), jwt.Key.load(KEY.public_key(), "EdDSA")
    for text, caller in accepted(lambda text: tokens.verify(text, MAKERS, {}), mutants):
        assert json.loads(jwt.PyJWS().decode(text, key, ["EdDSA"]))["sub"] == caller.subject
        assert (caller.role, caller.maker) == ("phone", "acme")
        assert tokens.PHONE_NAME.fullmatch(caller.subject)


async def test_fuzzed_check_ins_are_refused_or_within_their_limits():
    class Request:
        content_length = 0
        content = type("Whole", (), {"is_eof": lambda self: True})()

        async def read(self):
            return body

    rng, good = (
        random.Random(0),
        b'{"profile": {"budget": 4, "reach": 1, "device_class": 2}, "seen_version": 6}',
    )
    outcomes = set()
    for _ in range(CASES):
        body = mutated_json(good, rng)
        try:
            request = await json_body(Request(), CheckIn)
        except Refusal as refusal:
            outcomes.add(refusal.reason.value)
            continue
        profile = request.profile
        assert 1 <= profile.budget <= 65_535 >= profile.reach >= 0 <= profile.device_class <= 7
        assert request.seen_version >= 0
        outcomes.add("accepted")
    assert outcomes == {"accepted", "bad_request"}


def test_a_fuzzed_request_is_left_to_aiohttp_or_read_as_llhttp_reads_it():
    class Whole(Heard):
        body, messages_begun, has_ended = b"", 0, False

        def on_message_begin(self):
            self.messages_begun += 1

        def on_body(self, piece):
            self.body += piece

        def on_message_complete(self):
            self.has_ended = True

    rng, taken = random.Random(0), 0
    starts = [b"POST /v1/check-in", b"GET /v1/versions/latest?seen=1", b"PUT /v1/updates/ab"]
    odd = [b"Content-Length: 4", b"content-length: +4", b"Content-Length : 1", b"Transfer-Encoding: chunked"]
    odd += [b"Connection: Close", b"Connection: a, close", b"Proxy-Connection: close", b"Upgrade: h2c"]
    odd += [b" folded", b"A: b\nContent-Length: 1", b"A: b\rc", b"A:\tb", b"A:", b"Expect: 100-continue"]
    for _ in range(5 * CASES):
        lines = [
            b"Host: a",
            b"Authorization: Bearer t",
            b"Content-Length: 4",
            *rng.sample(odd, rng.randrange(3)),
        ]
        data = b"\r\n".join([rng.choice(starts) + b" HTTP/1.1", *rng.sample(lines, len(lines)), b"", b"body"])
        data = mangled(data, rng)
        with contextlib.suppress(plain_requests.Unusual):
            if call := plain_requests.parse(data):
                heard, taken = Whole(data, is_request=True), taken + 1
                assert (heard.method.decode(), heard.messages_begun) == (call.method, 1)
                assert heard.target_pieces[0].partition(b"?")[0].decode() == call.path
                assert {name.lower(): value.strip() for name, value in heard.headers.items()} == call.headers
                assert heard.body == call.body
                assert call.method == "PUT" or (heard.has_ended and heard.keeps_alive == call.keeps_alive)
    assert taken > CASES / 10


def test_a_fuzzed_name_that_parses_is_safe_as_a_file_name():
    rng = random.Random(0)
    seeds = [
        names.version_file(12, "weights", b"").name,
        names.sum_file(names.SumName(3, "ab", 4), 5, 0, b""),
    ]
    mutants = [
        mangled(rng.choice(seeds).encode(), rng).decode(errors="surrogateescape") for _ in range(CASES)
    ]
    parsed = [name for name in mutants if names.parse(name)]
    assert 0 < len(parsed) < len(mutants)
    assert all(set(name) <= set("abcdefghijklmnopqrstuvwxyz0123456789-.") for name in parsed)
    assert all(name.count(".") == 1 and len(name) < 255 for name in parsed)


@property_test
@given(
    st.dictionaries(
        st.integers(0, 2),
        arrays(np.float32, 5, elements=st.floats(-(2.0**100), 2.0**100, width=32)),
        min_size=1,
        max_size=2,
    ),
    st.integers(1, 10**9),
    st.sampled_from(
        [("float32", "<f4", 0), ("bfloat16", ml_dtypes.bfloat16, 2**-8), ("int8", "i1", 1 / 126)]
    ),
)
def test_an_encoded_update_reads_back_within_its_types_precision(deltas, examples, form):
    wire, dtype, precision = form
    update = FORMAT.parse(encode_update(LAYOUT, deltas, examples, wire))
    assert (update.examples, list(update.layers)) == (examples, sorted(deltas))
    for layer, values in update.layers.items():
        read = np.concatenate([np.frombuffer(data, dtype) * np.float64(scale) for data, _, scale in values])
        subnormal = 1e-38 if precision else 0
        assert np.abs(read - deltas[layer]).max() <= precision * np.abs(deltas[layer]).max() + subnormal


@property_test
@given(st.builds(tickets.Ticket, st.integers(1, 10**18), name_texts, name_texts, st.just(KEY_ID), profiles))
def test_a_ticket_reads_back_only_under_its_own_key(ticket):
    text = tickets.issue(ticket, bytes(32))
    assert tickets.verify(text, bytes(32)) == ticket
    with pytest.raises(Refusal, match="bad_ticket"):
        tickets.verify(text, b"\1" * 32)


@property_test
@given(st.integers(0, 10**18 - 1), st.integers(0, 10**18 - 1), st.integers(0, 1023), st.binary())
def test_a_name_reads_back_and_verifies_only_its_own_bytes(number, sequence, layer, data):
    commit = names.SumName(number, "0123456789abcdef", sequence)
    name = names.sum_file(commit, layer, 0, data)
    assert (names.parse(name), names.matches(name, data), names.matches(name, data + b"\0")) == (
        commit,
        True,
        False,
    )
    assert names.parse(names.version_file(number, "state", data).name) == (number, "state")
