"""Runs every member's data checks on each day of the month data, without a cluster.

    python -m benchmarks.quality.month.member_checks [--days 30] [--incidents] [--flat] [--seed 0]

Each day prints one line of JSON, with the faults and the new findings of each member.
"""

import argparse
import json
import tempfile
from pathlib import Path

from benchmarks.quality.data_checks import ROW_LIMITS, create_loader
from benchmarks.quality.month.generate import FIRST_DAY, DaySettings, write_holdout, write_member
from benchmarks.quality.month.population import BANKS
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import count_member_rows, list_member_files, read_holdout
from fedauc.simulation.ceilings import compute_row_ceilings


def run_days(directory: Path, arguments: argparse.Namespace) -> None:
    loaders, ceilings = {}, {}
    for day in range(FIRST_DAY, FIRST_DAY + arguments.days):
        settings = DaySettings(directory, day, arguments.seed, arguments.flat, arguments.incidents)
        write_holdout(settings)
        for bank in BANKS:
            write_member(settings, bank)
        spec = read_holdout(directory / "holdout.parquet", "label", FeatureSettings()).spec
        results: dict[str, dict[str, list[str]]] = {"faults": {}, "findings": {}}
        for name, source in list_member_files(directory).items():
            if name not in loaders:
                loaders[name] = create_loader(directory / name, source)
                ceilings[name] = compute_row_ceilings(count_member_rows(source, "label"))
            checked = loaders[name].load_rows(day, "label", spec, ROW_LIMITS, 0, "", ceilings[name])
            for finding in loaders[name].register_rows(checked).findings:
                if finding.is_fault or not finding.is_steady:
                    group = results["faults" if finding.is_fault else "findings"]
                    group.setdefault(name, []).append(f"{finding.kind}:{finding.column}".strip(":"))
        print(json.dumps({"day": day} | results), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=int, default=30, choices=range(1, 33))
    parser.add_argument("--seed", type=int, default=0, help="Of the data.")
    parser.add_argument("--flat", action="store_true")
    parser.add_argument("--incidents", action="store_true")
    with tempfile.TemporaryDirectory() as directory:
        run_days(Path(directory), parser.parse_args())


if __name__ == "__main__":
    main()
