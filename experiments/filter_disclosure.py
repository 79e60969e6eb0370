"""Measure how many jobs tell whether a member has a known transaction, under four defenses.

    python -m experiments.filter_disclosure

The operator builds report filters with the production code, and sees one number per job.
See journal/bugs/data/report-filter-reveals-transactions.md.
"""

from types import SimpleNamespace

import numpy as np

from fedauc.data.features.hash_filter import create_hash_filter
from fedauc.data.splitting.report_filter import estimate_shared_count

TRIAL_COUNT, KNOWN_ROW_COUNT = 1000, 64
FILTER_ROW_COUNT, COUNT_STEP, DROPPED_SHARE = 2000, 16, 0.05


class Member:
    def __init__(self, hashes, generator):
        self._hashes, self._generator, self.job_count = hashes, generator, 0
        self._other_hashes = generator.bit_generator.random_raw(FILTER_ROW_COUNT)

    def report_count(self, defense, hashes):
        """The filter has `hashes` and many others, so it looks like an honest one."""
        self.job_count += 1
        hash_filter = create_hash_filter(np.r_[hashes, self._other_hashes])
        kept_count = int((~hash_filter.match_hashes(self._hashes)).sum())
        if defense == "rounded":  # The member drops further rows, down to a multiple.
            return kept_count // COUNT_STEP
        if defense == "fresh noise":  # It drops a secret random share of its rows.
            return self._generator.binomial(kept_count, 1 - DROPPED_SHARE)
        if defense == "finding only":  # It pads its batches, and reports only a significant excess.
            arguments = len(self._hashes), hash_filter.compute_false_match_rate()
            spec = SimpleNamespace(id_column="id")
            return estimate_shared_count(len(self._hashes) - kept_count, *arguments, spec) > 0
        return kept_count


def guess_membership(member, defense, target, known_hashes, job_count):
    """`known_hashes` are rows that the operator knows the member to have."""
    if defense in ("rounded", "finding only"):  # Bisect for the count at which the answer changes.
        first, low, high = member.report_count(defense, known_hashes[:0]), 0, len(known_hashes)
        while high - low > 1:
            middle = (low + high) // 2
            is_same = member.report_count(defense, known_hashes[:middle]) == first
            low, high = (middle, high) if is_same else (low, middle)
        return member.report_count(defense, np.r_[known_hashes[:low], target]) != first
    without_target, with_target = (
        np.mean([member.report_count(defense, hashes) for _ in range(job_count // 2)])
        for hashes in (target[:0], target)
    )
    return without_target - with_target > 0.5


def main():
    generator = np.random.default_rng(0)
    cases = [("exact", 400, 2), ("rounded", 400, 0), ("finding only", 400, 0)]
    cases += [
        ("fresh noise", *pair) for pair in [(400, 2), (400, 30), (400, 300), (20, 30), (5, 2)]
    ]
    for defense, row_count, job_count in cases:
        results, job_counts = [], []
        for trial in range(TRIAL_COUNT):
            hashes = generator.bit_generator.random_raw(row_count + 1)
            member, has_target = Member(hashes[1:], generator), bool(trial % 2)
            target, known_hashes = hashes[int(has_target) :][:1], hashes[-KNOWN_ROW_COUNT:]
            guess = guess_membership(member, defense, target, known_hashes, job_count)
            results.append(guess == has_target)
            job_counts.append(member.job_count)
        print(
            f"{defense}, {row_count} rows: {np.mean(results):.0%} right in {max(job_counts)} jobs"
        )


if __name__ == "__main__":
    main()
