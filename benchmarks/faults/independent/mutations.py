"""Run a short campaign on each deliberately wrong copy of the package. Exit 1 if one is missed.

    python -m benchmarks.faults.independent.mutations WORK_DIR [NAME...]

A mutation counts as detected only if one of its own rules fails.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

import fedauc
from benchmarks.faults.independent.checker import RESULT_FILE


class Mutation(NamedTuple):
    rules: str
    original: str  # It must occur exactly once in the package.
    replacement: str
    options: str = "--faults kill-follower --seconds 10"


MUTATIONS = {
    "minority-commit": Mutation(
        "durability replica-majority",
        "return sorted(values)[-majority] if len(values) >= majority else 0",
        "return max(values)",
        "--faults partition-leader partition-majority --seconds 60 --finish-seconds 60",
    ),
    "stored-proposal": Mutation(
        "durability",
        "self._proposal = replace(proposal, iterate=self._complete_increments(iterate))",
        "self._handle_model(iterate, None)",
        "--faults kill-follower --seconds 10 --finish-seconds 60",
    ),
    "proposal-of-old-epoch": Mutation(
        "update-base",
        "if key and proposal and proposal.helper_key == key.public_key:",
        "if key and proposal:",
        "--faults kill-on-proposal --seconds 60 --finish-seconds 60",
    ),
    "old-model-after-restart": Mutation(
        "read-order",
        "        if link.newest is not None and model.position <= link.newest:",
        "        first = vars(self).setdefault('first', {}).setdefault(model.job_id, model)\n"
        "        model = first if link.newest is None else model\n"
        "        if link.newest is not None and model.position <= link.newest:",
        "--faults kill-members --seconds 40",
    ),
    "update-listed-twice": Mutation(
        "at-most-once",
        "return SumResult(opened, updates, masking)",
        "return SumResult(opened, updates + updates[-1:], masking)",
        "--faults kill-follower --seconds 10 --finish-seconds 60",
    ),
    "smallest-term-added-twice": Mutation(
        "sum",
        "        for term, weight in weights.items():",
        "        weights[19, 1] = 2 * weights.get((19, 1), 0)\n"
        "        for term, weight in weights.items():",
    ),
    "sum-scaled-by-1.01": Mutation(
        "sum", "gradients = sums * units[:, None]", "gradients = sums * units[:, None] * 1.01"
    ),
    "doubled-weight": Mutation(
        "weights",
        "    shares = _normalize_classes(class_weights)\n",
        "    shares = _normalize_classes(class_weights * (1 + (member_indexes == 4))[:, None])\n",
    ),
    "wrong-pool-version": Mutation(
        "score-pool",
        'groups["scoring_version"] = base_version',
        'groups["scoring_version"] = max(base_version - 1, 0)',
    ),
    "no-member-quorum": Mutation(
        "member-quorum",
        "self.required_count = max(1, math.ceil(fraction * self.member_count))",
        "self.required_count = 4\n"
        "        self._spec = __import__('msgspec').structs.replace(\n"
        "            self._spec, quorum_weight_fraction=0\n"
        "        )",
        "--faults pause-members --member-processes 2 --seconds 60",
    ),
    "false-receipt": Mutation(
        "receipt",
        '_create_receipt(update, "expired", f"the newest version is {model.version}")',
        '_create_receipt(update, "accepted")',
        "--faults pause-members --seconds 40",
    ),
    "model-for-outsider": Mutation(
        "isolation",
        "return index, index >= 0",
        "return index, True",
        "--faults kill-all --seconds 20",
    ),
    "outdated-staged-job": Mutation(
        "metrics",
        "if staged.staging_digest == await asyncio.to_thread(compute_staging_digest, spec):",
        "if True:",
        "--faults kill-follower --gap-seconds 100 --seconds 90",
    ),
    "repeated-submission": Mutation(
        "submission",
        "return next((job for job in owners if job.request_id == request_id), None)",
        "return None",
        "--faults kill-follower --gap-seconds 100 --seconds 90",
    ),
    "job-overrides-operator": Mutation(
        "promotion",
        "        if format_version >= 3 and self.promotion_index > self.jobs[-1].submit_index:",
        "        return False\n        if False:",
        "--faults kill-follower --gap-seconds 100 --seconds 120",
    ),
    "model-file-written-once": Mutation(
        "model-file",
        "self._store.read_model() != promoted.data",
        "not self._store.read_model()",
        "--faults kill-follower --gap-seconds 100 --seconds 90",
    ),
    "metrics-of-one-shard": Mutation(
        "metrics",
        "engine.compute_metrics, shard_scores,",
        "engine.compute_metrics, shard_scores[:1],",
    ),
    "evaluation-of-trained-rows": Mutation(
        "evaluation",
        "return TrainedRowFilter(spec, rows, required)",
        "return TrainedRowFilter(spec, TrainedRows(set()), required)",
    ),
    "erasure-keeps-bytes": Mutation(
        "erasure", "if not _punch_hole(descriptor, start_offset, length):", "if False:"
    ),
    "no-screening": Mutation(
        "margin",
        "levels = self._spread_levels(self._compute_screened_levels(multipliers), min_sum_rows)",
        "levels = self._compute_screened_levels(np.ones_like(multipliers))\n"
        "        levels = self._spread_levels(levels, min_sum_rows)",
        "--faults kill-follower --gap-seconds 100 --seconds 90 --attacks",
    ),
}


def write_mutated_package(mutation: Mutation, directory: Path) -> None:
    shutil.copytree(Path(fedauc.__file__).parent, directory / "fedauc")
    texts = {path: path.read_text() for path in directory.rglob("*.py")}
    if (count := sum(text.count(mutation.original) for text in texts.values())) != 1:
        raise SystemExit(f"{mutation.original!r} occurs {count} times in the package, not once")
    path = next(path for path, text in texts.items() if mutation.original in text)
    path.write_text(texts[path].replace(mutation.original, mutation.replacement))


def run_mutation(name: str, directory: Path, seed: int) -> bool:
    """Return whether the mutation was detected. Only then are its files deleted."""
    mutation = MUTATIONS[name]
    write_mutated_package(mutation, directory / "source")
    command = [sys.executable, "-m", "benchmarks.faults.independent.campaign", directory / "run"]
    command += f"--seed {seed} --network-rounds 6 --boosting-rounds 12 {mutation.options}".split()
    with (directory / "output.txt").open("w") as output:
        environment = os.environ | {"PYTHONPATH": str(directory / "source")}
        subprocess.run(command, env=environment, stdout=output, stderr=output, check=False)
    path = directory / "run" / RESULT_FILE
    result = json.loads(path.read_text()) if path.exists() else {"violations": {}}
    rates = [
        f"{rule} {count} of {result['counts'][f'checks of {rule}']}"
        for rule, count in result["violations"].items()
    ]
    if is_detected := not result["violations"].keys().isdisjoint(mutation.rules.split()):
        shutil.rmtree(directory)
    print(f"{'detected' if is_detected else 'MISSED':8}  {name}: {', '.join(rates)}", flush=True)
    return is_detected


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("names", nargs="*", help=f"default: all of {', '.join(MUTATIONS)}")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    results = [
        run_mutation(name, options.directory.absolute() / name, options.seed)
        for name in options.names or MUTATIONS
    ]
    return int(not all(results))


if __name__ == "__main__":
    raise SystemExit(main())
