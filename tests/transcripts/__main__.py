"""`python -m tests.transcripts` records every scene again. Read the difference before you commit it."""

import json
import tempfile
from pathlib import Path

from tests.transcripts.player import RECORDED
from tests.transcripts.scenes import SCENES, recorded

for name in SCENES:
    with tempfile.TemporaryDirectory() as folder:
        lines = recorded(name, Path(folder))
    (RECORDED / f"{name}.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
