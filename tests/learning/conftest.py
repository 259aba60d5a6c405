import pytest

from layerfold.learning import whitening


@pytest.fixture
def unwhitened(monkeypatch):
    """Every block steps by Muon alone, as one does that is too wide to whiten."""
    monkeypatch.setattr(whitening, "is_affordable", lambda _: False)
