"""A replica returns a finished job's freed memory to the operating system."""

import platform
import subprocess
import sys
from unittest.mock import Mock

import pytest

from fedauc.coordinator.heap import trim_heap
from fedauc.coordinator.replica import Replica

FRAGMENTATION_SCRIPT = """
import psutil
from fedauc.coordinator.heap import trim_heap

blocks = [b"x" * 65536 for _ in range(2049)][::256]
resident_bytes = psutil.Process().memory_info().rss
trim_heap()
print(resident_bytes - psutil.Process().memory_info().rss)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="malloc_trim needs glibc")
def test_trim_releases_free_pages_between_live_blocks():
    assert int(subprocess.check_output([sys.executable, "-c", FRAGMENTATION_SCRIPT])) > 64 << 20


@pytest.mark.parametrize("is_final", [False, True])
def test_only_a_final_version_submits_a_trim_to_a_thread(is_final):
    replica, record = Mock(_checkpoint_index=0), Mock()
    replica.coordinator.state.applied_index, record.snapshot.is_final = 1, is_final
    replica.coordinator.state.find_version_model.return_value = None
    Replica._handle_version(replica, record, b"")
    functions = [call.args[1] for call in replica._loop.run_in_executor.call_args_list]
    assert functions == [trim_heap] * is_final
