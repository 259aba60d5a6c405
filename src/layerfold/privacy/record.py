"""What a new manifest says of privacy, and which rounds had none."""

from msgspec.structs import replace

from layerfold.privacy import accounting, losses
from layerfold.protocol.messages import Manifest
from layerfold.protocol.privacy import Loss, Runs, Spending


def unprotected(manifest: Manifest) -> Runs:
    """Release 0.2.0 kept no list, so all that came before its last private run counts."""
    spent = manifest.privacy
    if spent and spent.unprotected is not None:
        return spent.unprotected
    last = spent.private_since - 1 if spent and spent.private_since else manifest.version
    return ((1, last),) if last else ()


def after_round(base: Manifest, private: Spending | None, loss: Loss | None) -> Spending | None:
    """`private` is the round's own account, or None if it had no budget."""
    runs, number = unprotected(base), base.version + 1
    # A round that has been paused since it opened has invited nobody.
    if private is None and not (loss and not loss.repeats_numbers):
        goes_on = runs and runs[-1][1] == base.version
        runs = (*runs[:-1], (runs[-1][0], number)) if goes_on else (*runs, (number, number))
    spent = losses.settled(private or accounting.after_plain_round(base.privacy), loss, base)
    salt = base.privacy.salt if base.privacy else ""
    return spent and replace(spent, unprotected=runs, salt=spent.salt or salt)


def after_restore(restored: Manifest, newest: Manifest) -> Spending | None:
    """The weights are those of one backup, and the account is that of the newest."""
    since = restored.privacy.private_since if restored.privacy else None
    spent = newest.privacy or restored.privacy
    return spent and replace(spent, private_since=since, unprotected=unprotected(restored), turns=())
