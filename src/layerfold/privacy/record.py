"""What a new manifest says of privacy, and which rounds had none."""

import itertools
from collections.abc import Iterable

from msgspec.structs import replace

from layerfold.privacy import accounting, lost_rounds
from layerfold.protocol.messages import Manifest
from layerfold.protocol.privacy import Loss, Runs, Spending


def unprotected(manifest: Manifest) -> Runs:
    """Release 0.2.0 kept no list, so all that came before its last private run counts."""
    spent = manifest.privacy
    if spent and spent.unprotected is not None:
        return spent.unprotected
    last = spent.private_since - 1 if spent and spent.private_since else manifest.version
    first = 0 if manifest.began_unprotected else 1
    return ((first, last),) if first <= last else ()


def dearest(manifests: Iterable[Manifest]) -> Manifest:
    """The one that has spent most, and of those the latest."""
    return max(manifests, key=lambda one: (one.privacy.rho if one.privacy else 0.0, one.version))


def _listing(spent: Spending, *lists: Runs) -> Spending:
    """With all these rounds as unprotected."""
    runs: list[tuple[int, int]] = []
    for first, last in sorted(itertools.chain(*lists)):
        if runs and first <= runs[-1][1] + 1:
            runs[-1] = runs[-1][0], max(last, runs[-1][1])
        else:
            runs.append((first, last))
    since = spent.private_since and max(spent.private_since, runs[-1][1] + 1 if runs else 0)
    return replace(spent, unprotected=tuple(runs), private_since=since)


def after_round(
    base: Manifest, private: Spending | None, loss: Loss | None, phones: int = 0
) -> Spending | None:
    """`private` is the round's own account, or None if it had no budget."""
    spent, more, number = private or accounting.after_plain_round(base.privacy), [], base.version + 1
    # A round that has been paused since it opened has invited nobody.
    if private is None and (phones or not loss or loss.repeats_numbers):
        more.append((number, number))
    if paid := lost_rounds.paid_with(loss, base):
        spent = lost_rounds.settled(spent, paid, base)
        more += paid.in_doubt
    salt = base.privacy.salt if base.privacy else ""
    return spent and _listing(replace(spent, salt=spent.salt or salt), unprotected(base), tuple(more))


def after_restore(restored: Manifest, known: Manifest) -> Spending | None:
    """The weights are those of one version, and the account is that of the `dearest`."""
    since = restored.privacy.private_since if restored.privacy else None
    spent = known.privacy or restored.privacy
    return spent and _listing(
        replace(spent, private_since=since, turns=()), unprotected(restored), unprotected(known)
    )


def after_adoption(spent: Spending | None, number: int, source: Manifest) -> Spending | None:
    """Version `number` takes another model's weights, and stands for any of its rounds without privacy."""
    return (
        _listing(spent, spent.unprotected or (), ((number, number),))
        if spent and unprotected(source)
        else spent
    )
