"""What a round shows of each maker's direction, kept so that rules for naming makers can be replayed."""

import numpy as np
import product  # noqa: F401

from layerfold.learning.cohort import medians

SCALE = 1000
"""Values are in thousandths of a usual norm, which suits float16."""


def of(policy, cohort):
    usual = np.array(policy._state.median_norms)
    clips = np.array([policy.clip(layer) for layer in range(cohort.layer_count)])
    return measured(
        cohort, usual, clips, {layer: meter.recent_kind for layer, meter in policy._meters.items()}
    )


def measured(cohort, usual, clips, kinds):
    """By maker and layer: the push along the trace, its chance, both for the recent sample, and its kind.

    A kind of -1 means that nothing was measured.
    """
    lengths = np.minimum(cohort.norm, clips[cohort.layer]) / np.where(usual, usual, np.inf)[cohort.layer]
    weights = cohort.by_maker_and_layer(cohort.weight)
    luck = np.sqrt(cohort.by_maker_and_layer(cohort.weight**2)) / np.maximum(weights, 1)
    found = []
    for agreement in cohort.agreement, cohort.recent_agreement:
        along = np.rint(256 * lengths).astype(np.int64) * agreement
        unit = 256 * 10_000 / SCALE
        found.append(cohort.by_maker_and_layer(cohort.weight * along) / np.maximum(weights, 1) / unit)
        found.append(1.48 * medians(cohort.layer, np.abs(along) / unit, cohort.layer_count) * luck)
    kind = np.array([-1 if kinds.get(layer) is None else kinds[layer] for layer in range(cohort.layer_count)])
    return np.array([*found, np.where(weights > 0, kind, -1)])
