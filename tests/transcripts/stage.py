"""Aggregators, a CDN and a sealed place as one function from requests to answers, which fails on cue.

It is the same every time, so recording again changes only what the protocol changed.
"""

import base64
import re

import msgspec
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from layerfold.protocol import codes, keyring, model_ids, names, receipts, sealed_files, tickets, weights
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.messages import (
    CountedLayer,
    FileRef,
    Invitation,
    LayerFiles,
    Manifest,
    Profile,
    Receipt,
    Release,
    ServerInfo,
    VersionRef,
)
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.tokens import public_hex

ROOT, FIRST_KEY, SECOND_KEY = (Ed25519PrivateKey.from_private_bytes(bytes([n]) * 32) for n in range(3))
CLUSTER, TOKEN = "c" * 16, "token"
CUT, SILENT, UNKNOWN_CERTIFICATE = {"fails": "cut"}, {"fails": "silent"}, {"fails": "certificate"}
BEGAN = {"began": True}


def sent(data, status=200, headers=None):
    if not any(data):
        body = {"zeros": len(data)}
    else:
        body = {"text": data.decode()} if data.isascii() else {"base64": base64.b64encode(data).decode()}
    return {"status": status, **({"headers": headers} if headers else {}), **body}


def said(message, status=200, headers=None):
    return sent(msgspec.json.encode(message), status, headers)


def refused(reason, headers=None):
    return said(Refusal(Reason(reason), "on cue", 1.0).problem, Reason(reason).status, headers)


def holding(held_bytes):
    return refused("not_received", {"Upload-Offset": str(held_bytes)})


class Stage:
    def __init__(self, asset=bytes(100_000)):
        self.key, self.root, self.files, self.manifests, self.counted = FIRST_KEY, ROOT, {}, {}, set()
        self.ring = keyring.Keyring(number=1, manifest_key=public_hex(FIRST_KEY), cluster=CLUSTER)
        self.invited_with, self.release_number, self.cues, self.asked = {}, 1, [], []
        self.asset = self._stored(0, "asset", asset)
        self.ships_8_bits, self.model, self.token = False, "", TOKEN
        self.publish(1)

    def cue(self, pattern, *answers):
        """Requests whose "METHOD URL" matches get these in turn. A function changes the usual answer."""
        self.cues += [(pattern, answer) for answer in answers]

    def count(self, pattern):
        return sum(bool(re.search(pattern, line)) for line in self.asked)

    def __call__(self, request):
        self.asked.append(line := f"{request['method']} {request['url']}")
        for index, (pattern, answer) in enumerate(self.cues):
            if re.search(pattern, line):
                del self.cues[index]
                return answer(self._usual(request)) if callable(answer) else answer
        return self._usual(request)

    def _stored(self, version, kind, data):
        file = names.version_file(version, kind, data)
        self.files[file.name] = {file.name: bytes(data)}
        return file

    def publish(self, version, model=""):
        """Only layer 0 changes. Every answer is then of this model."""
        self.model = model
        layout = Layout(tuple(Layer(name, (TensorSpec(name, (2,)),)) for name in "xy"))
        layers = [
            self._stored(since, "weights", weights.encode_file({name: np.float32([since, 1])}))
            for name, since in (("x", version), ("y", 0))
        ]
        lean = weights.encode_file({"x": codes.encode_int8(np.float32([version, 1]))})
        files = [LayerFiles(file, file) for file in layers]
        if self.ships_8_bits:
            files[0] = replace(files[0], int8=self._stored(version, "weights", lean))
        manifest = Manifest(
            version=version,
            previous=None,
            layout=layout,
            layers=tuple(files),
            frozen=None,
            assets={"vocabulary": self.asset},
            learning=FileRef("", 0),
            round=None,
            model=model or msgspec.UNSET,
        )
        name = self._stored(version, "manifest", msgspec.json.encode(manifest)).name
        self.version, self.manifests[version] = version, name
        for precision in "float32", "int8":
            parts = (file.name for file in manifest.layer_files(precision))
            self.files[f"{name}.{precision}"] = {part: self.files[part][part] for part in parts}

    def replace_key(self):
        earlier = (keyring.EarlierKey(self.ring.manifest_key, self.version),)
        self.key, self.ring = (
            SECOND_KEY,
            replace(self.ring, number=2, manifest_key=public_hex(SECOND_KEY), earlier_keys=earlier),
        )

    def ref(self, version):
        name = self.manifests[version]
        return VersionRef(version, name, self.key.sign(self.files[name][name]).hex(), self.model)

    def receipt(self, digest, **changes):
        layers = tuple(CountedLayer(layer, 1.0, 1, 1.0, 0) for layer in (1, 0))
        receipt = Receipt(self.version + 1, "acme", "p", digest, 1, Profile(2), layers)
        changes.setdefault("model", model_ids.in_receipts(self.model))
        return said(receipts.sign(replace(receipt, **changes), self.key))

    def _invitation(self):
        number, layers = self.version + 1, self.invited_with.get("private_layers", ())
        ticket = tickets.Ticket(
            number, "acme", "p", "", Profile(2), layers, scope=model_ids.scope_of(self.model)
        )
        ticket = tickets.issue(ticket, self.key.private_bytes_raw())
        files_url = "/v1/files/" + model_ids.folder_of(self.model)
        usual = Invitation(
            ticket, number, self.ref(self.version), 60, [0, 0], 2, files_url, next_check_in_s=900
        )
        return replace(usual, **self.invited_with)

    def _usual(self, request):
        match request["url"].partition("?")[0].split("/")[3:]:
            case ["v1", "info"]:
                return said(ServerInfo(1, public_hex(self.key), keyring.sign(self.ring, self.root)))
            case ["v1", "check-in"]:
                return said(self._invitation())
            case ["v1", "versions", number]:
                return said(self.ref(int(number)))
            case ["v1", "release"]:
                release = Release(self.release_number, self.ref(self.version))
                if self.ships_8_bits:
                    signed = release.int8_statement(self.token) * (self.ships_8_bits != "forged")
                    release = replace(release, int8_signature=self.key.sign(signed).hex())
                return said(replace(release, signature=self.key.sign(release.statement(self.token)).hex()))
            case ["v1", "updates", digest] if request["method"] == "GET":
                return self.receipt(digest) if digest in self.counted else holding(0)
            case ["v1", "updates", digest]:
                self.counted.add(digest)
                return self.receipt(digest) | BEGAN
            case ["sealed", hidden]:
                (name,) = (name for name in self.files if hidden == sealed_files.hidden(name) + ".bin")
                parts = [sealed_files.cipher(part).update(data) for part, data in self.files[name].items()]
                return _ranged(request, b"".join(parts))
            case [*_, name]:
                name, part = names.parse_part(name.removesuffix(".bin"))
                data = b"".join(self.files[name].values())
                return _ranged(request, data[part.start : part.stop] if part else data)


def _ranged(request, data):
    if "Range" not in request["headers"]:
        return sent(data, 200, {"Content-Length": str(len(data))})
    start = int(request["headers"]["Range"].removeprefix("bytes=").rstrip("-"))
    return sent(data[start:], 206, {"Content-Range": f"bytes {start}-{len(data) - 1}/{len(data)}"})
