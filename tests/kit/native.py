"""Where `make phone` builds the library."""

import os
from pathlib import Path

import pytest

BUILD = Path(__file__).parents[2] / "build" / os.environ.get("LAYERFOLD_PHONE_BUILD", "phone")
needs_library = pytest.mark.skipif(not BUILD.exists(), reason="`make phone` builds the library")
