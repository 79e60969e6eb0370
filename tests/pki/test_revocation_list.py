import asyncio
import errno
import os
import random
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from fedauc.pki import revocation_list
from fedauc.pki.revocation_list import REVOCATION_FILE, RevocationList, RevocationReports


def store_serials(directory, serials):
    revocations = RevocationList(directory)
    revocations.add_serials(serials)
    revocations.write_file()


def test_serials_survive_a_restart_and_a_damaged_file_is_rebuilt(tmp_path):
    store_serials(tmp_path, {2**63 - 1})
    store_serials(tmp_path, {7})
    assert RevocationList(tmp_path).serials == {7, 2**63 - 1}
    path = tmp_path / REVOCATION_FILE
    path.write_bytes(path.read_bytes()[:-1])
    store_serials(tmp_path, {7})
    assert RevocationList(tmp_path).serials == {7}


def test_unreadable_file_is_named_and_rebuilt(tmp_path, monkeypatch, caplog):
    def fail_read(path):
        raise OSError(errno.EIO, "Input/output error")

    with monkeypatch.context() as patch, suppress(OSError):
        patch.setattr(Path, "read_bytes", fail_read)
        store_serials(tmp_path, {7})
    assert REVOCATION_FILE in caplog.text
    assert RevocationList(tmp_path).serials == {7}


def test_failed_write_is_repeated_outside_the_event_loop(tmp_path, monkeypatch):
    threads, write_file = [], revocation_list.write_private_file

    def fail_twice(*arguments, **options):
        threads.append(threading.current_thread())
        if len(threads) <= 2:
            raise OSError(errno.EIO, "Input/output error")
        write_file(*arguments, **options)

    monkeypatch.setattr(revocation_list, "write_private_file", fail_twice)
    monkeypatch.setattr(revocation_list, "WRITE_RETRY_SECONDS", 0)
    revocations = RevocationList(tmp_path)
    revocations.add_serials({7})
    asyncio.run(revocations.flush_file())
    assert RevocationList(tmp_path).serials == {7}
    assert threading.current_thread() not in threads


@pytest.mark.parametrize("replica_count", [1, 3, 5])
def test_client_accepts_exactly_the_serials_that_a_majority_reports(tmp_path, replica_count):
    generator, revocations = random.Random(replica_count), RevocationList(tmp_path)
    reports = RevocationReports(revocations, replica_count)
    reporter_ids = {serial: set() for serial in range(30)}
    for _ in range(60):
        replica_id, serials = generator.randrange(replica_count), generator.choices(range(30), k=3)
        reports.add_report(replica_id, serials)
        for serial in serials:
            reporter_ids[serial].add(replica_id)
        expected = {key for key, ids in reporter_ids.items() if len(ids) > replica_count // 2}
        assert revocations.serials == expected


def test_concurrent_writers_keep_each_others_serials(tmp_path, monkeypatch):
    def store_range(first_serial):
        revocations = RevocationList(tmp_path)
        barrier.wait()
        for serial in range(first_serial, first_serial + 25):
            revocations.add_serials([serial])
            revocations.write_file()
            assert serial in RevocationList(tmp_path).serials

    monkeypatch.setattr(revocation_list, "LOCK_TIMEOUT_SECONDS", 600)
    monkeypatch.setattr(revocation_list, "LOCK_RETRY_SECONDS", 0)
    barrier = threading.Barrier(4)
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(store_range, range(0, 100, 25)))
    assert RevocationList(tmp_path).serials == set(range(100))
    assert [path.name for path in tmp_path.iterdir()] == [REVOCATION_FILE]


def test_stale_lock_file_without_write_permission_does_not_block_a_write(tmp_path):
    """The file's mode has the effect of another owner. Root drops the right to ignore it."""
    script = """
import os, pathlib
from fedauc.pki.revocation_list import RevocationList
if os.geteuid() == 0:
    try:
        os.setuid(65534)
    except OSError:
        raise SystemExit(os.EX_NOPERM)
revocations = RevocationList(pathlib.Path())
revocations.add_serials([1000])
revocations.merge_into_file()
"""
    tmp_path.chmod(0o777)
    (tmp_path / revocation_list.LOCK_FILE).touch()
    (tmp_path / revocation_list.LOCK_FILE).chmod(0o444)
    result = subprocess.run([sys.executable, "-c", script], cwd=tmp_path)
    if result.returncode == os.EX_NOPERM:
        pytest.skip("root cannot change its user ID to 65534")
    result.check_returncode()
    assert RevocationList(tmp_path).serials == {1000}


def test_lock_file_is_readable_by_other_users_whatever_the_umask(tmp_path):
    previous_umask = os.umask(0o077)
    try:
        with revocation_list.lock_revocation_file(tmp_path):
            assert (tmp_path / revocation_list.LOCK_FILE).stat().st_mode & 0o777 == 0o644
    finally:
        os.umask(previous_umask)
