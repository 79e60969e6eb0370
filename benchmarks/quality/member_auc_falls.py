"""Measures how often a fall of the AUC on the members' rows prevents a promotion.

    python -m benchmarks.quality.member_auc_falls [--seed 0] [--trial-count 200]

Twelve members of uneven sizes share normal scores, in two versions of each job. The promoted model
has an AUC of 0.83 on them. Each cell is the share of trials in which the fourth rule objects.
"""

import argparse
from statistics import NormalDist

import numpy as np

from fedauc.algorithms.pool import GROUP_DTYPE, Segment
from fedauc.algorithms.scores import quantize_scores
from fedauc.rounds.policy.member_agreement import find_member_auc_fall

PROMOTED_AUC, AUC_FALLS = 0.83, (0, 0.015, 0.03, 0.06)
FRAUD_SCORE_COUNTS, LEGITIMATE_SCORE_COUNT = (500, 2000, 8000), 8000
MEMBER_SHARES = 1 / np.arange(1, 13) / (1 / np.arange(1, 13)).sum()


def draw_entries(auc: float, fraud_score_count: int, generator: np.random.Generator) -> bytes:
    classes = (fraud_score_count, 2**0.5 * NormalDist().inv_cdf(auc)), (LEGITIMATE_SCORE_COUNT, 0)
    groups, codes = [], []
    for member_index, share in enumerate(MEMBER_SHARES):
        for class_index, (score_count, mean) in enumerate(classes):
            codes.append(quantize_scores(generator.normal(mean, 1, round(share * score_count))))
            groups.append((0, member_index, share, len(codes[-1]), class_index))
    return Segment(np.array(groups, GROUP_DTYPE), np.concatenate(codes)).encode_entries()


def run_trial(auc_fall: float, fraud_score_count: int, generator: np.random.Generator) -> bool:
    old_entries, new_entries = (
        [draw_entries(auc, fraud_score_count, generator) for _ in range(2)]
        for auc in (PROMOTED_AUC, PROMOTED_AUC - auc_fall)
    )
    return find_member_auc_fall(old_entries, new_entries) is not None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--trial-count", type=int, default=200)
    arguments = parser.parse_args()
    generator, trials = np.random.default_rng(arguments.seed), range(arguments.trial_count)
    print("| Fraud scores per version", *(f"Fall of {fall}" for fall in AUC_FALLS), "", sep=" | ")
    print("|---" * (1 + len(AUC_FALLS)) + "|")
    for count in FRAUD_SCORE_COUNTS:
        rates = (np.mean([run_trial(fall, count, generator) for _ in trials]) for fall in AUC_FALLS)
        print(f"| {count:,}", *(f"{rate:.0%}" for rate in rates), "", sep=" | ", flush=True)


if __name__ == "__main__":
    main()
