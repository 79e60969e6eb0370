"""Counts the findings of every member's first job, and measures the CPU time of the checks.

python -m benchmarks.quality.data_checks DATA_DIR [DATA_DIR ...]
"""

import argparse
import sys
import time
from pathlib import Path

from fedauc.data.loading import find_holdout, list_member_files, read_holdout, sample_member_rows
from fedauc.data.profiling import profile_sample
from fedauc.data.spec import FeatureSettings
from fedauc.member.data_checks import DataProfile, list_findings
from fedauc.member.data_history import compute_checksum

ROW_LIMITS = (4096, 4096)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directories", type=Path, nargs="+")
    arguments = parser.parse_args()
    print(
        "| Data | Members | With findings | Kept out | CPU ms per member |\n|---|---|---|---|---|"
    )
    for directory in arguments.data_directories:
        spec = read_holdout(find_holdout(directory), "label", FeatureSettings()).spec
        results, seconds = [], 0.0
        for name, path in list_member_files(directory).items():
            sampler = sample_member_rows(path, spec, "label", ROW_LIMITS, seed=0)
            start_time = time.process_time()
            statistics = profile_sample(sampler, spec)
            profile = DataProfile(1, sampler.row_counts, compute_checksum([path]), statistics)
            results.append(list_findings(profile, [], spec))
            seconds += time.process_time() - start_time
            for finding in results[-1]:
                print(directory.name, name, finding.is_fault, finding.text, file=sys.stderr)
        fault_count = sum(any(finding.is_fault for finding in findings) for findings in results)
        print(
            f"| {directory.name} | {len(results)} | {sum(map(bool, results))} | {fault_count} "
            f"| {1000 * seconds / len(results):.1f} |",
            flush=True,
        )


if __name__ == "__main__":
    main()
