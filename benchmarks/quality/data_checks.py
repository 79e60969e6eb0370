"""Counts the findings of every member's first job, without a cluster.

python -m benchmarks.quality.data_checks DATA_DIR [DATA_DIR ...]
"""

import argparse
import sys
import tempfile
from pathlib import Path

from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import find_holdout, list_member_files, read_holdout
from fedauc.deployment.config import MemberConfig
from fedauc.member.data_loader import DataLoader

ROW_LIMITS = 256, 4096


def create_loader(directory: Path, source: Path) -> DataLoader:
    config = MemberConfig(
        directory=directory, cluster_id="", replicas=[], data=str(source.absolute())
    )
    return DataLoader(config)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directories", type=Path, nargs="+")
    arguments = parser.parse_args()
    print("| Data | Members | With findings | With faults |\n|---|---|---|---|")
    for directory in arguments.data_directories:
        spec, results = read_holdout(find_holdout(directory), "label", FeatureSettings()).spec, []
        for name, source in list_member_files(directory).items():
            with tempfile.TemporaryDirectory() as member_directory:
                loader = create_loader(Path(member_directory), source)
                checked = loader.load_rows(1, "label", spec, ROW_LIMITS, seed=0)
            results.append((bool(checked.findings), bool(checked.faults)))
            for message, _ in checked.findings:
                print(directory.name, name, message.is_fault, message.text, file=sys.stderr)
        finding_count, fault_count = map(sum, zip(*results, strict=True))
        print(
            f"| {directory.name} | {len(results)} | {finding_count} | {fault_count} |", flush=True
        )


if __name__ == "__main__":
    main()
