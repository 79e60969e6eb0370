"""Writes release-0.6.0.tar.xz: a stopped deployment of that release, its tables and its outputs.

    git worktree add ../fedauc-0.6.0 73629084
    PYTHONPATH=../fedauc-0.6.0/src python -m tests.upgrade.write_fixture_0_6_0

It has the jobs of write_fixture_0_5_0.py. Before the last one, job 3 evaluates the promoted version
by segment, on the members' newer days. Its result is in `evaluation.json`.
"""

import msgspec

from tests.upgrade import write_fixture_0_5_0 as previous


def evaluate_version(root, cluster):
    previous.write_day(root, 3)
    result = cluster.get_evaluation(cluster.submit_evaluation(by="channel").job_id)
    (root / "evaluation.json").write_bytes(msgspec.json.encode(result))


if __name__ == "__main__":
    previous.write_fixture("0.6.0", record_format_version=5, prepare_last_job=evaluate_version)
