"""After random faults, restores and failed changes, a confirmed erasure leaves rows in no file."""

import asyncio
import shutil
from datetime import UTC, datetime
from random import Random
from unittest.mock import AsyncMock, patch

import pyarrow.parquet as pq
import pytest

from fedauc.client.reconfiguration.change import ChangeRequest
from fedauc.client.reconfiguration.planned import PlannedChange
from fedauc.deployment.config import load_operator_config
from fedauc.deployment.pending_copies import PendingCopies
from fedauc.replication.contract import records
from fedauc.replication.storage.offline import open_log_read_only
from fedauc.rounds.state.records import is_chunk_entry
from testing.erased_rows import list_files_with_rows, list_row_samples
from tests.coordinator.live_cluster import TIMEOUT_SECONDS
from tests.coordinator.runbook import open_runbook
from tests.support import wait_until


class Campaign:
    """Each method is one step, after which all three replicas run."""

    def __init__(self, runbook, seed):
        self.runbook, self.random = runbook, Random(seed)
        self.directories = runbook.directories
        self.table = pq.read_table(runbook.cluster.holdout)
        self.rows = set()
        self.operator_directory = runbook.cluster.directory / "operator"
        self.version, self.copies = 0, []
        self.archive = runbook.root / "archive"
        runbook.reconfigure_cluster("--archive", self.archive)

    def wait_for_replicas(self):
        self.runbook.wait_for_replicas(range(3), self.version)

    def reuse_table(self):
        self.version += len(self.runbook.run_job(2))
        self.runbook.client.promote_version(
            self.version, force=True
        )  # The next job has its scores.
        self.wait_for_replicas()
        self.rows |= list_row_samples(self.directories[0] / "log")

    def upload_table(self):
        indexes = sorted(self.random.sample(range(len(self.table)), len(self.table) * 2 // 3))
        pq.write_table(self.table.take(indexes), self.runbook.cluster.holdout)
        self.reuse_table()

    def damage_chunk(self):
        self.runbook.kill_replicas(directory := self.random.choice(self.directories[1:]))
        entries = [data for *_, data in open_log_read_only(directory / "log")]
        chunk = self.random.choice([data for data in entries if is_chunk_entry(data)])
        self.runbook.start_replicas(directory)
        self.wait_for_replicas()
        with (directory / "log" / records.get_segment_name(1)).open("r+b") as file:
            file.seek(file.read().index(chunk))
            file.write(bytes(32))

    def wipe_replica(self):
        self.runbook.kill_replicas(directory := self.random.choice(self.directories))
        shutil.rmtree(directory / "log")
        self.runbook.start_replicas(directory)

    def restore_from_archive(self):
        self.runbook.destroy_replicas(*self.directories)
        index = len(list(self.archive.glob("entries/0*"))) + 1
        (self.archive / f"entries/.{index:016d}.ab.tmp").write_bytes(b"".join(self.rows))
        self.directories = [self.runbook.enroll_replica(key, f"new-{key}") for key in range(3)]
        self.runbook.start_replicas(*self.directories)
        self.runbook.reconfigure_cluster("--force")

    def interrupt_change(self):
        """As `fedauc reconfigure` does if it ends after copying to a new replica and archive."""
        runbook = self.runbook
        learner = runbook.enroll_replica(3, "learner", runbook.reserve_address())
        runbook.start_replicas(learner)
        self.copies = [learner, runbook.root / "other-archive"]
        url, config = self.copies[1].as_uri(), load_operator_config(self.operator_directory)
        change = PlannedChange(config, ChangeRequest(url, [], TIMEOUT_SECONDS, print, print))

        async def copy_log():
            with change.survey:
                await change.change_generation()

        with patch.object(change, "_propose_record", AsyncMock()):
            asyncio.run(copy_log())
        rows = set(self.rows)
        assert all(list_files_with_rows(path, rows) for path in self.copies)
        self.upload_table()
        assert not any(list_files_with_rows(path, self.rows - rows) for path in self.copies)
        runbook.client.erase_tables(datetime.fromtimestamp(1, UTC))
        wait_until(self.is_named_by_replicas)
        runbook.reconfigure_cluster("--cancel")

    def is_named_by_replicas(self):
        statuses = self.runbook.client.get_replica_statuses()
        text = " ".join(item.erasure.detail for item in statuses if not isinstance(item, str))
        return "replica 3" in text and self.copies[1].as_uri() in text

    def erase_tables(self, date, rows):
        options = "--before", date, "--timeout"
        if self.copies:
            names = "replica 3", self.copies[1].as_uri()
            wait_until(lambda: self.is_refused([*options, 1], names))
            self.runbook.destroy_replicas(self.copies[0])
            shutil.rmtree(self.copies[1])
            options, self.copies = ("--copies-deleted", *options), []
        self.runbook.run_command("erase", *options, TIMEOUT_SECONDS)
        assert list_files_with_rows(self.runbook.root, rows) == []

    def is_refused(self, options, names):
        result = self.runbook.cluster.run_command("erase", *options)
        assert result.returncode == 1
        return all(name in result.stdout + result.stderr for name in names)


@pytest.mark.parametrize("seed", range(2))
def test_confirmed_erasure_leaves_no_row_in_any_file(tmp_path, seed):
    with open_runbook(tmp_path) as runbook:
        campaign = Campaign(runbook, seed)
        campaign.upload_table()
        date = datetime.now(UTC).isoformat()
        for _ in range(2):
            campaign.reuse_table()
        old_rows = set(campaign.rows)
        steps = [campaign.restore_from_archive, campaign.interrupt_change][:: (-1) ** seed]
        steps.insert(campaign.random.randrange(3), campaign.wipe_replica)
        for step in steps:
            step()
            campaign.wait_for_replicas()
        campaign.upload_table()
        campaign.damage_chunk()
        campaign.erase_tables(date, old_rows)
        assert list_files_with_rows(tmp_path, campaign.rows - old_rows)
        campaign.erase_tables("2999-01-01", campaign.rows)


def test_declaration_through_the_python_api_covers_the_authoritys_record(tmp_path):
    with open_runbook(tmp_path, replica_count=1) as runbook:
        config = load_operator_config(runbook.cluster.directory / "operator")
        PendingCopies(config.directory, config.get_generation()).add_copy("key", "replica 3")
        for are_copies_deleted in False, True:
            runbook.client.erase_tables(datetime.now(UTC), are_copies_deleted)
            result = runbook.cluster.run_command("erase")
            assert ("copied the log to replica 3" in result.stderr) != are_copies_deleted
            assert (result.returncode == 0) == are_copies_deleted
