import asyncio
import errno
import random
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
