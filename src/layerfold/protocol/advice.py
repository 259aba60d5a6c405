"""Commands that a message advises must act on the model that it is about, when they are pasted."""

import re

OF_ONE_MODEL = (
    *("adopt", "channel", "compare", "end-round", "evaluate", "export", "figures", "kit", "pause", "pin"),
    *("promote", "receipts", "release", "resume", "retention", "revert", "rollback", "runnable", "scores"),
    *("settings", "simulate", "status", "unpin"),
)
_COMMAND = re.compile(rf"(`layerfold (?:{'|'.join(OF_ONE_MODEL)})(?![^`]* --(?:name|all)\b)(?: [^`]*)?)`")


def about(model: str | None, text: str) -> str:
    return _COMMAND.sub(lambda found: f"{found[1]} --name {model}`", text) if model else text
