"""What the transcripts show. Each scene asserts its point, so that a wrong run cannot be recorded."""

from msgspec.structs import replace
from xxhash import xxh3_128

from layerfold.protocol.messages import ComeBack
from layerfold.protocol.privacy import Bound
from layerfold.protocol.reasons import Problem
from layerfold.protocol.tokens import public_hex
from tests.transcripts.player import Player
from tests.transcripts.stage import (
    BEGAN,
    CLUSTER,
    CUT,
    FIRST_KEY,
    ROOT,
    SECOND_KEY,
    SILENT,
    TOKEN,
    UNKNOWN_CERTIFICATE,
    Stage,
    holding,
    refused,
    said,
    sent,
)

APP = {
    "urls": ["https://a.test", "https://b.test"],
    "token": TOKEN,
    "root_key": public_hex(ROOT),
    "cluster": CLUSTER,
    "timeouts": {"call_patience_s": 20, "transfer_patience_s": 60},
}
UPDATE = {"zeros": 200_000}
DIGEST = xxh3_128(bytes(UPDATE["zeros"])).hexdigest()
DE, NEW_DE, FR = "de." + "1" * 16, "de." + "2" * 16, "fr." + "3" * 16
SCENES = {}


def scene(play):
    SCENES[play.__name__] = play


def recorded(name, folder):
    phone = Player(stage := Stage(), folder)
    phone("open", **APP)
    SCENES[name](stage, phone)
    assert not stage.cues, f"{name} never came to {stage.cues}"
    return phone.lines


@scene
def two_turns(stage, phone):
    for version in (1, 2):
        stage.publish(version)
        assert phone("check_in") == f"invited to {version + 1}"
        assert len(phone("download")) == 4
        assert phone("upload", **UPDATE) == f"counted in {version + 1}"
        phone("open", **APP)
    assert [stage.count(each) for each in ("info", "float32", "-weights", "-asset")] == [1, 1, 1, 1]


@scene
def turned_away(stage, phone):
    stage.cue("check-in", said(ComeBack("not_sampled", 100, 300)), refused("bad_token"))
    assert [phone("check_in") for _ in range(2)] == ["not_sampled", "refused: bad_token"]


@scene
def a_report_goes_until_the_phone_is_invited(stage, phone):
    phone("report", outcome="killed", stage="training", app='1.0 "β"')
    stage.cue("check-in", said(ComeBack("paused", 1, 2)))
    assert [phone("check_in") for _ in range(3)] == ["paused", "invited to 2", "invited to 2"]
    messages = [line["request"]["json"] for line in phone.lines if "json" in line.get("request", ())]
    assert [bool(each["last_turn"]) for each in messages] == [True, True, False]


@scene
def servers_that_fail(stage, phone):
    stage.cue(
        "check-in",
        CUT,
        SILENT,
        refused("overloaded"),
        sent(b"<p>", 502),
        sent(b"<p>"),
        refused("rate_limited"),
    )
    assert phone("check_in") == "invited to 2"
    stage.cue("check-in", *[sent(b"", 302)] * 3)
    assert phone("check_in") == "unavailable"


@scene
def an_outage(stage, phone):
    stage.cue("check-in", *[SILENT] * 20)
    assert phone("check_in") == "unavailable"
    stage.cues.clear()


@scene
def versions_never_go_back(stage, phone):
    stage.publish(2)
    assert phone("check_in") == "invited to 3"
    phone("open", **APP)
    stage.publish(1)
    stage.cue("check-in", lambda usual: stage.publish(2) or usual)
    assert phone("check_in") == "invited to 3"
    stage.invited_with = {"base": replace(stage.ref(1), version=2)}
    assert phone("check_in") == "unsound"
    stage.invited_with = {"round": 4}
    assert phone("check_in") == "unsound"


@scene
def keys_are_replaced(stage, phone):
    first_ring = stage.ring
    phone("check_in")
    stage.replace_key()
    stage.publish(2)
    assert phone("check_in") == "invited to 3"
    phone("open", **APP)
    stage.key, stage.ring = FIRST_KEY, first_ring
    assert phone("check_in") == "unsound"


@scene
def a_key_is_replaced_after_it_signed(stage, phone):
    stage.cue("check-in", lambda usual: stage.replace_key() or usual)
    assert phone("check_in") == "invited to 2"
    assert stage.count("versions/1") == 1


@scene
def strange_keyrings(stage, phone):
    stage.root = SECOND_KEY
    assert phone("release") == "unsound"
    stage.root, stage.ring = ROOT, replace(stage.ring, cluster="d" * 16, number=9)
    assert phone("release") == "unsound"


@scene
def a_new_certificate_authority(stage, phone):
    stage.ring = replace(stage.ring, authorities="PEM")
    stage.cue("check-in", UNKNOWN_CERTIFICATE)
    assert phone("check_in") == "invited to 2"
    stage.cue("check-in", *[UNKNOWN_CERTIFICATE] * 3)
    assert phone("check_in") == "unavailable"
    requests = [line["request"] for line in phone.lines if "request" in line]
    assert not any(request["headers"] for request in requests if request["authorities"] is None)


@scene
def releases(stage, phone):
    stage.publish(2)
    assert phone("release") == "release 1 is version 2"
    stage.publish(1)
    stage.release_number = 2
    assert phone("release") == "release 2 is version 1"
    assert stage.manifests[1] in phone("download")
    phone("open", **APP | {"timeouts": {"call_patience_s": 0}})
    stage.release_number = 1
    assert phone("release") == "unavailable"


@scene
def a_release_in_8_bits(stage, phone):
    stage.ships_8_bits = True
    stage.publish(2)
    phone("release")
    assert len(phone("download")) == 4 and stage.count("int8") == 1
    stage.ships_8_bits = "forged"
    assert phone("release") == "unsound"


@scene
def a_file_in_parts(stage, phone):
    stage.invited_with = {"part_bytes": 40_000}
    phone("check_in")
    phone("plant", name=stage.asset.name, zeros=50_000)
    stage.cue("80000-100000", CUT)
    assert len(phone("download")) == 4
    assert [stage.count(part) for part in ("-asset", "40000-80000", "80000-100000")] == [3, 1, 2]


@scene
def privacy_is_required(stage, phone):
    phone("open", **APP, required={"epsilon": 8, "delta": 1e-7})
    assert phone("check_in") == "not_private"
    for budget, result in (
        ((9, 1e-7), "not_private"),
        ((8, 1e-6), "not_private"),
        ((8, 1e-7), "invited to 2"),
    ):
        stage.invited_with = {"private_layers": (0, 1), "budget": Bound(*budget)}
        assert phone("check_in") == result
    stage.cue("PUT", stage.receipt(DIGEST, blinded="b" * 32))
    assert phone("upload", **UPDATE) == "counted in 2"


@scene
def cut_downloads(stage, phone):
    phone("check_in")
    bundle = b"".join(stage.files[f"{stage.manifests[1]}.float32"].values())
    stage.cue("float32", refused("overloaded"), sent(bundle[:-5]) | CUT)
    rewound = sent(bytes(50_000), 206, {"Content-Range": "bytes 16384-66383/100000"})
    stage.cue("-asset", sent(bytes(20_000)) | SILENT, sent(bytes(9), 206), rewound)
    assert phone("download")[stage.asset.name] == stage.asset.size_bytes
    assert stage.count("-weights") == 1 and phone.lines[-3]["request"]["headers"] == {"Range": "bytes=66384-"}


@scene
def spoiled_downloads(stage, phone):
    phone("check_in")
    phone("plant", name=stage.asset.name, zeros=30_000)
    stage.cue("float32", CUT, CUT)
    stage.cue(
        "-asset", sent(b"<gzip>", 206, {"Content-Encoding": "gzip"}), sent(b"<p>Sign in"), lambda usual: usual
    )
    stage.cue("-asset", refused("bad_range"), sent(bytes(100_001)))
    stage.cue("-weights", sent(bytes(4), 206, {"Content-Range": "bytes 4-7/*"}))
    assert len(phone("download")) == 4
    stage.publish(2)
    phone("check_in")
    stage.cue("-weights", refused("not_found"))
    assert phone("download") == "refused: not_found"


@scene
def an_error_page_is_not_kept_as_the_start_of_a_file(stage, phone):
    phone("check_in")
    stage.cue("-asset", *[sent(b"<p>", 200, {"Content-Length": "3"})] * 3)
    assert phone("download") == "unavailable"
    assert len(phone("download")) == 4 and stage.count("-asset") == 4


@scene
def a_damaged_cache(stage, phone):
    phone("check_in")
    for name, size_bytes in (whole := phone("download")).items():
        phone("plant", name=name, zeros=size_bytes)
    phone("open", **APP)
    phone("check_in")
    assert phone("download") == whole and stage.count("-weights") == 2


@scene
def a_cdn(stage, phone):
    stage.invited_with = {"files_url": "https://cdn.test/files", "files_suffix": ".bin"}
    stage.cue("cdn.test", SILENT)
    assert phone("check_in") == "invited to 2"
    assert len(phone("download")) == 4 and stage.count("v1/files") == 1


@scene
def sealed_files(stage, phone):
    stage.invited_with = {"sealed_url": "http://a.test/sealed/"}
    phone("check_in")
    phone("plant", name=stage.asset.name, zeros=stage.asset.size_bytes - 21)
    assert len(phone("download")) == 4 and not stage.count("v1/files")
    for version, forged in enumerate((refused("not_found"), sent(b"<forged>") | CUT, SILENT), 2):
        stage.publish(version)
        phone("check_in")
        stage.cue("sealed", forged)
        assert len(phone("download")) == 4


@scene
def no_false_answer_costs_the_start_of_a_file(stage, phone):
    stage.invited_with = {"sealed_url": "http://a.test/sealed/"}
    page = sent(b"<p>", 200, {"Content-Length": "3"})
    phone("check_in")
    whole = phone("download")
    for forged in page, sent(b"<p>"), sent(bytes(100_001)), sent(b"?", 206, {"Content-Encoding": "gzip"}):
        phone("open", **APP)
        phone("check_in")
        phone("plant", name=stage.asset.name, zeros=30_000)
        stage.cue("sealed", forged)
        stage.cue("-asset", page, sent(b"<p>"))
        assert phone("download") == whole
        assert phone.lines[-2]["request"]["headers"] == {"Range": "bytes=30000-"}


@scene
def a_proxy_that_refuses_patch(stage, phone):
    phone("check_in")
    stage.cue("updates", BEGAN | CUT, holding(50_000), sent(b"", 405), holding(50_000))
    assert phone("upload", **UPDATE) == "counted in 2"
    assert (stage.count("PUT"), stage.count("PATCH")) == (2, 1)


@scene
def a_deleted_models_release_is_not_taken_again(stage, phone):
    for model, result in (DE, "release"), (NEW_DE, "release"), (DE, "unavailable"), (NEW_DE, "release"):
        phone("open", **APP | {"timeouts": {"call_patience_s": 0}})
        stage.publish(1, model)
        assert phone("release", model="de").startswith(result)
    stage.publish(1, DE)  # A restore has brought it back, so it signs for a later token.
    stage.token = "later"
    phone("open", **APP | {"token": "later"})
    assert phone("release", model="de") == "release 1 is version 1"
    stage.publish(1, NEW_DE)
    for number, result in (2, "unavailable"), (1_800_000_000_000, "release"):  # After a restore.
        stage.release_number = number
        phone("open", **APP | {"token": "later", "timeouts": {"call_patience_s": 0}})
        assert phone("release", model="de").startswith(result)


@scene
def cut_uploads(stage, phone):
    phone("check_in")
    stage.cue(
        "updates", BEGAN | CUT, holding(50_000), BEGAN | SILENT, holding(90_000), refused("offset_mismatch")
    )
    assert phone("upload", **UPDATE) == "counted in 2"
    assert (stage.count("PUT"), stage.count("PATCH")) == (1, 3)


@scene
def a_phone_that_was_offline_goes_back_for_its_start(stage, phone):
    phone("check_in")
    stage.cue("a.test/v1/updates", BEGAN | CUT, CUT, holding(50_000))
    assert phone("upload", **UPDATE) == "counted in 2"
    assert stage.count("PATCH https://a.test") == 1


@scene
def a_server_freezes_under_an_upload(stage, phone):
    phone("check_in")
    stage.cue("a.test", BEGAN | SILENT, *[SILENT] * 9)
    assert phone("upload", **UPDATE) == "counted in 2"
    stage.cues.clear()


@scene
def a_whole_dark_site_in_a_row_costs_under_30_s(stage, phone):
    phone("open", **APP | {"urls": [f"https://{name}.test" for name in "abcdefghijklmno"]})
    phone("check_in")
    stage.cue("//[a-f].test", BEGAN | SILENT, *[SILENT] * 5)
    assert phone("upload", **UPDATE) == "counted in 2"
    assert (took_s := phone._world.now_s()) < 30, took_s


@scene
def a_frozen_server_that_was_given_up_is_not_asked_again(stage, phone):
    phone("check_in")
    stage.cue("a.test", BEGAN | SILENT)
    stage.cue("b.test", refused("not_received", {"Upload-Offset": "0", "Layerfold-Server-Lost": "1"}))
    assert phone("upload", **UPDATE) == "counted in 2"
    assert (stage.count("a.test/v1/updates"), stage.count("PATCH https://b.test")) == (1, 1)


@scene
def a_killed_server_that_was_given_up_is_not_asked_again(stage, phone):
    phone("check_in")
    stage.cue("a.test", BEGAN | CUT, CUT)
    stage.cue("b.test", refused("not_received", {"Upload-Offset": "0", "Layerfold-Server-Lost": "1"}))
    assert phone("upload", **UPDATE) == "counted in 2"
    assert (stage.count("a.test/v1/updates"), stage.count("PATCH https://b.test")) == (2, 1)


@scene
def the_last_of_the_named_servers_is_not_left_in_haste(stage, phone):
    stage.invited_with = {"servers": ("https://x.test", "https://y.test")}
    phone("check_in")
    stage.cue("PUT", CUT, SILENT)
    assert phone("upload", **UPDATE) == "counted in 2"
    assert phone._world.now_s() >= 4


@scene
def a_silence_of_the_phones_own_link_costs_no_bytes(stage, phone):
    phone("check_in")
    stage.cue("a.test/v1/updates", BEGAN | SILENT, refused("in_progress"), holding(50_000))
    assert phone("upload", **UPDATE) == "counted in 2"
    assert stage.count("PATCH") == stage.count("PATCH https://a.test") == 1


@scene
def a_server_that_does_not_ask_for_the_body_is_left_in_a_second(stage, phone):
    phone("check_in")
    stage.cue("a.test", SILENT)
    assert phone("upload", **UPDATE) == "counted in 2"
    assert stage.asked[-2:] == [f"PUT https://{name}.test/v1/updates/{DIGEST}" for name in "ab"]
    assert phone._world.now_s() < 1.1


@scene
def a_phone_is_hasty_once_and_only_with_another_server_to_go_to(stage, phone):
    def limits():
        sending = (line["request"] for line in phone.lines if "update_bytes" in line.get("request", ()))
        return [request["limits"].get("asked_s") for request in sending]

    phone("check_in")
    stage.cue("PUT", CUT, SILENT, SILENT)
    assert phone("upload", **UPDATE) == "counted in 2"
    assert limits() == [1, 1, None, None]
    phone("open", **APP | {"urls": ["https://a.test"]})
    phone("check_in")
    assert phone("upload", **UPDATE) == "counted in 2"
    assert limits()[4:] == [None]


@scene
def an_invitations_servers_come_first_for_its_turn(stage, phone):
    def hosts(since):
        return "".join(line.split("//")[1][0] for line in stage.asked[since:])

    stage.invited_with = {"servers": ("https://x.test/", "https://y.test", "https://b.test")}
    stage.cue("x.test", CUT)
    phone("check_in")
    phone("download")
    assert phone("upload", **UPDATE) == "counted in 2"
    assert hosts(0) == "axyayyy"  # The second of `a` is for the keyring.
    stage.publish(2)
    stage.cue("updates", CUT, CUT, CUT)
    phone("check_in")
    assert phone("upload", **UPDATE) == "counted in 3"
    assert hosts(7) == "axxyba"


@scene
def a_check_in_goes_to_the_last_answers_home_if_the_app_knows_them_all(stage, phone):
    def check_in(*homes):
        stage.cue("check-in", said(ComeBack("not_sampled", 1, 2, homes)))
        phone("open", **APP)
        assert phone("check_in") == "not_sampled"
        request = phone.lines[-2]["request"]
        return request["url"].split("//")[1][0], "homes" in request["json"]

    stage.invited_with = {"homes": ("https://b.test", "https://a.test")}
    phone("check_in")
    assert check_in("https://b.test") == ("b", True)
    stage.cue("b.test", CUT)
    assert check_in("https://b.test", "https://x.test") == ("a", True)
    assert check_in("https://b.test") == ("a", False)
    assert check_in() == ("b", True)
    assert check_in() == ("a", False)


@scene
def a_home_that_refuses_is_believed_only_if_it_is_of_the_cluster(stage, phone):
    stage.invited_with = {"homes": ("https://b.test",)}
    phone("check_in")
    other = Stage()
    other.ring = replace(other.ring, cluster="d" * 16)
    stage.cue("b.test.*check-in", refused("bad_token"))
    stage.cue("b.test.*info", other({"method": "GET", "url": "https://b.test/v1/info"}))
    assert phone("check_in") == "invited to 2"
    stage.cue("b.test.*check-in", refused("bad_token"))
    assert phone("check_in") == "refused: bad_token"
    phone("open", **APP)
    phone("check_in")
    assert stage.count("a.test.*check-in") == 3


@scene
def the_inviter_is_asked_for_the_manifest_if_no_named_server_can_be_reached(stage, phone):
    stage.invited_with = {"servers": tuple(f"https://{n}.dark.test" for n in range(8))}
    stage.cue("dark", *[SILENT] * 8)
    assert phone("check_in") == "invited to 2"
    stage.cues.clear()
    tried = stage.count("dark")
    phone("download")
    assert phone("upload", **UPDATE) == "counted in 2" and stage.count("dark") == tried


@scene
def an_empty_file_is_not_asked_for(stage, phone):
    stage.asset = stage._stored(0, "asset", b"")
    stage.publish(2)
    phone("check_in")
    assert isinstance(phone("download"), dict) and not stage.count("asset")


@scene
def a_file_whose_every_range_is_refused_is_soon_given_up(stage, phone):
    phone("check_in")
    stage.cue("asset", *[sent(b"<p>", 416)] * 6)
    assert phone("download") == "unavailable"


@scene
def a_full_server_that_says_stay_is_asked_four_times_with_no_look_up(stage, phone):
    phone("check_in")
    full = said(Problem("overloaded", "on cue", False, 1.0, stay=True), 503)
    stage.cue("PUT", *[full] * 4)
    assert phone("upload", **UPDATE) == "counted in 2"
    assert (stage.count("PUT.*a.test"), stage.count("PUT.*b.test"), stage.count("GET.*updates")) == (4, 1, 0)


@scene
def an_upload_keeps_to_the_named_servers_while_they_are_only_full(stage, phone):
    stage.invited_with = {"servers": ("https://x.test", "https://y.test")}
    phone("check_in")
    stage.cue("PUT", *[refused("overloaded")] * 3, refused("draining"))
    since = len(stage.asked)
    assert phone("upload", **UPDATE) == "counted in 2"
    assert "".join(line.split("//")[1][0] for line in stage.asked[since:]) == "xyxyaa"


@scene
def named_servers_that_are_unfit_are_passed_over(stage, phone):
    unfit = (
        "http://x.test",
        "x.test",
        "",
        "https://",
        "https://u@x.test",
        "https://x.test/?q",
        "https://x .test",
    )
    stage.invited_with = {"servers": (*unfit, "https://y.test", "https://x.test")}
    stage.cue("y.test", UNKNOWN_CERTIFICATE)
    phone("check_in")
    assert phone("upload", **UPDATE) == "counted in 2"
    assert not stage.count("x.test|x .test") and stage.count("y.test") == stage.count("y.test/v1/files") == 1


@scene
def a_lost_receipt(stage, phone):
    phone("check_in")
    stage.cue("updates", lambda _: BEGAN | CUT, refused("in_progress"), refused("bad_ticket"))
    assert phone("upload", **UPDATE) == "counted in 2"
    assert stage.count("PUT|PATCH") == 1


@scene
def proxies_and_expect(stage, phone):
    phone("check_in")
    stage.cue("PUT|PATCH", BEGAN | SILENT | {"unasked": True}, sent(b"", 417))
    assert phone("upload", **UPDATE) == "counted in 2"
    assert "Expect" not in phone.lines[-2]["request"]["headers"]


@scene
def final_refusals(stage, phone):
    phone("check_in")
    for reason, times in (("stale", 1), ("no_longer_known", 1), ("conflict", 2)):
        stage.cue("updates", *[refused(reason)] * times)
        assert phone("upload", **UPDATE) == f"refused: {reason}"


@scene
def receipts_that_prove_nothing(stage, phone):
    phone("check_in")
    stage.cue(
        "updates", stage.receipt("0" * 32), stage.receipt(DIGEST, phone="q"), stage.receipt(DIGEST, round=1)
    )
    assert phone("upload", **UPDATE) == "unavailable"
    stage.key = SECOND_KEY
    assert phone("upload", **UPDATE) == "unsound"


@scene
def a_revoked_ticket(stage, phone):
    phone("check_in")
    stage.replace_key()
    stage.cue("PUT", refused("key_revoked"))
    assert phone("upload", **UPDATE) == "counted in 2"
    assert stage.count("check-in") == 2


@scene
def bytes_that_failed_their_hash_are_not_resumed_from(stage, phone):
    phone("check_in")
    phone("plant", name=stage.asset.name, zeros=99_999)
    stage.cue("-asset", sent(b"?", 206, {"Content-Range": "bytes 99999-99999/100000"}), refused("not_found"))
    assert phone("download") == "refused: not_found"
    assert len(phone("download")) == 4 and not phone.lines[-2]["request"]["headers"]


@scene
def each_model_has_its_own_marks_and_files(stage, phone):
    for model, version in (DE, 5), (FR, 1), ("en", 3), (DE, 6), (NEW_DE, 0):
        stage.publish(version, model)
        stage.release_number = version + 1
        assert phone("check_in", models=["de", "en", "fr"]).startswith(f"invited to {version + 1}")
        assert len(phone("download")) == 4
        assert phone("upload", **UPDATE) == f"counted in {version + 1}"
        assert phone("release", model=model[:2]) == f"release {version + 1} is version {version}"
        phone("open", **APP | {"timeouts": {"call_patience_s": 0}})
    assert stage.count("-asset") == 3 and stage.count("files/3{16}/") == 3
    stage.publish(5, DE)
    assert phone("check_in", models=["de"]) == phone("release", model="de") == "unavailable"


@scene
def what_names_another_model_is_refused(stage, phone):
    stage.publish(9, FR)
    assert {phone("check_in"), phone("check_in", models=["de"])} == {"unsound"}
    assert {phone("release"), phone("release", model="de")} == {"unsound"}
    stage.cue("release", *[lambda usual: usual | {"text": usual["text"].replace(FR, DE)}] * 3)
    assert phone("release", model="de") == "unsound"
    ticket, stage.model = stage._invitation().ticket, DE
    assert phone("check_in", models=["de", "fr"]) == "unsound"
    stage.publish(9, DE)
    stage.invited_with = {"ticket": ticket}
    assert phone("check_in", models=["de", "fr"]) == "unsound"
    stage.publish(1, DE)
    stage.invited_with = {}
    assert phone("check_in", models=["de", "fr"]) == f"invited to 2 {DE}"
    stage.cue("updates", *(stage.receipt(DIGEST, model=model) for model in (FR, "", NEW_DE)))
    assert phone("upload", **UPDATE) == "unavailable"
    of_fr = stage.receipt(DIGEST, model=FR)
    stage.cue("updates", *[of_fr | {"text": of_fr["text"].replace(FR, DE)}] * 3)
    assert phone("upload", **UPDATE) == "unsound"


@scene
def an_earlier_key_signs_each_models_own_rounds(stage, phone):
    stage.replace_key()
    earlier = replace(stage.ring.earlier_keys[0], last_round=9, last_rounds={DE[3:]: 2})
    stage.ring = replace(stage.ring, earlier_keys=(earlier,))
    for model, version, result in (DE, 1, "counted in 2"), (DE, 2, "unsound"), (FR, 1, "unsound"):
        stage.publish(version, model)
        stage.key = SECOND_KEY
        phone("check_in", models=["de", "fr"])
        stage.key = FIRST_KEY
        assert phone("upload", **UPDATE) == result
