"""`layerfold check-tls`, which an operator runs between an upgrade and a restart."""

from pathlib import Path

import pytest

from layerfold.cli.check_tls import check_tls
from layerfold.errors import LayerfoldError
from layerfold.support.wire import openssl


def test_it_names_the_openssl_that_works(capsys):
    check_tls()
    said = capsys.readouterr().out
    assert openssl.VERSION in said
    assert "ipp-crypto" in said or " vaes " not in Path("/proc/cpuinfo").read_text()


def test_it_fails_if_host_names_go_unchecked(monkeypatch):
    monkeypatch.setattr(openssl, "require_peer_name", lambda link, host: None)
    with pytest.raises(LayerfoldError, match=r"do not restart.*another host"):
        check_tls()


def test_a_binding_that_has_gone_is_named(monkeypatch):
    monkeypatch.setattr(openssl, "FUNCTIONS", (*openssl.FUNCTIONS, "SSL_deleted_upstream"))
    with pytest.raises(LayerfoldError, match="lacks SSL_deleted_upstream"):
        openssl._functions()
