"""The noise screen finds offsets that are new in every round, and so are outside the basis.

Honest members' differences cancel in the sum, and such an offset does not. So the random products
of D correlate with those of b_i only if member i adds an offset. A penalty is the cumulative sum of
that hypothesis's log likelihood ratios, over the rounds in which the basis misses much of D.

The test is of the sum without this screen's penalties. In the screened sum, a member's evidence
falls with its weight's square, so colluders would keep the weight at which it equals the decay.
A reference penalty reduces the evidence likewise, so each member's test also omits its own. Those
of other members stay, because their lasting offsets would increase the tested sum's variance.

Near the optimum, D is the noise minus the reference gradients. Those are projected out first: their
sampling error is the same in every round, and would hide the noise. See
journal/decisions/noise-screen.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.screening.cohort import Cohort, Vector, find_persistent_offsets
from fedauc.screening.discrepancy import DiscrepancyScreen
from fedauc.screening.vectors import TINY

PENALTY_FACTOR = 2**-0.125
# Above 40, the multiplier is rounded to 0. The limit rises with the restored share of the weights,
# because a small reference cannot replace the rows of an excluded honest member.
SMALL_REFERENCE_MAX_PENALTY, MAX_PENALTY = 38, 44
PENALTY_GAIN = 16.0
LARGE_SHARE = 1 / 16  # Of a class, and so of the variance of its required noise.
LARGE_MEMBER_EVIDENCE = 1.0  # The log likelihood ratio that such a member has by chance.
PLAUSIBLE_NORM_RATIOS = 0.5, 1.25  # Few products estimate a norm, so the limit of 1 is gradual.
# Below this ratio of `max_noise_norm` to `error_norm`, the test restores only a share of the
# removed weights. A small reference lacks honest rows, whose offsets would count as noise.
RESTORATION_NOISE_RATIO = 0.5


class NoiseScreen:
    name = "noise"
    reason = "its gradients keep adding noise that the other members' gradients do not cancel"

    def compute_multipliers(
        self, cohort: Cohort, earlier: Vector, penalties: NDArray[np.uint8]
    ) -> Vector:
        multipliers = earlier * PENALTY_FACTOR**penalties
        if comparison := cohort.compare_to_reference(multipliers):
            reference, discrepancy, contributions, norms, counted_norms = comparison
            noise = comparison.remove_reference_span(discrepancy)
            screened_variance = float(np.square(noise).mean() + TINY)
            ratio = screened_variance / float(reference.max_noise_norm**2 + TINY)
            ratio = min(ratio, reference.missed_ratio)
            offsets = comparison.remove_reference_span(contributions)
            is_persistent = find_persistent_offsets(
                noise, offsets, earlier - multipliers, reference.max_noise_norm
            )
            min_norm = RESTORATION_NOISE_RATIO * reference.error_norm + float(TINY)
            restored_share = min(reference.max_noise_norm / min_norm, 1) ** 2
            restored_weights = restored_share * (earlier - multipliers)
            noise += restored_weights @ offsets
            reference_factors = cohort.screen_factors.get(DiscrepancyScreen.name, 1)
            own_weights = restored_share * (earlier / reference_factors - earlier)
            tested_noise = noise + own_weights[:, None] * offsets  # One sum per update.
            variances = np.square(tested_noise).mean(axis=1) + TINY
            tested_ratios = np.maximum(ratio * variances / screened_variance, 1)
            severities = np.log2(tested_ratios)
            noise_norms = reference.max_noise_norm * np.sqrt(tested_ratios)
            plausibilities = _compute_plausibilities(cohort, offsets, noise_norms)
            tested_weights = multipliers + restored_weights + own_weights
            offsets *= (tested_weights * counted_norms / norms)[:, None]
            evidence = (offsets * (tested_noise - offsets / 2)).sum(axis=1) / variances
            is_large = cohort.shares.max(axis=1) > LARGE_SHARE
            if reference.has_sum_noise:  # A large honest member's required noise is evidence too.
                evidence[is_large] -= evidence[is_large].clip(0, LARGE_MEMBER_EVIDENCE)
            # That noise or the reference's own error can explain a slight excess. One round must
            # then not remove a weight that takes 30 rounds to recover.
            is_capped = is_large & (reference.has_sum_noise | (noise_norms < reference.error_norm))
            evidence[is_capped] = evidence[is_capped].clip(max=severities[is_capped] ** 2 / 2)
            evidence = np.minimum(evidence, evidence * plausibilities)
            changes = np.rint(PENALTY_GAIN * severities * evidence - 1)
            changes[is_persistent] = changes[is_persistent].clip(min=1)
            limit = np.interp(restored_share, (0, 1), (SMALL_REFERENCE_MAX_PENALTY, MAX_PENALTY))
            penalties[:] = (penalties + changes * cohort.has_rows).clip(0, np.rint(limit))
        return np.asarray(PENALTY_FACTOR**penalties)


def _compute_plausibilities(cohort: Cohort, offsets: Vector, noise_norms: Vector) -> Vector:
    """Return 1 if hostile members with an update's offset per row could cause the noise, else 0.

    A large honest member's contribution correlates with D by chance. But it is large only through
    that member's share, and the largest possible coalition of such members would add less noise.
    """
    norms = np.sqrt(np.square(offsets).mean(axis=1))
    ratios = cohort.compute_coalition_norms(norms) / (noise_norms + TINY)
    return np.asarray(np.interp(ratios, PLAUSIBLE_NORM_RATIOS, (0, 1)))
