import subprocess
import sys

SCRIPT = """
import resource
from fedauc.process import run_service

async def print_core_limits():
    print(*resource.getrlimit(resource.RLIMIT_CORE))

hard_limit = resource.getrlimit(resource.RLIMIT_CORE)[1]
resource.setrlimit(resource.RLIMIT_CORE, (hard_limit, hard_limit))
run_service(print_core_limits())
"""


def test_service_cannot_dump_its_memory():
    output = subprocess.check_output([sys.executable, "-c", SCRIPT], text=True)
    assert max(map(int, output.split())) <= 1


MEMBER_CHECK_PROGRAM = """
import atexit, resource, runpy, sys

hard_limit = resource.getrlimit(resource.RLIMIT_CORE)[1]
resource.setrlimit(resource.RLIMIT_CORE, (hard_limit, hard_limit))
atexit.register(lambda: print(*resource.getrlimit(resource.RLIMIT_CORE)))
sys.argv[1:] = ["member", "missing-directory", "--check"]
runpy.run_module("fedauc", run_name="__main__")
"""


def test_member_check_disables_core_dumps_before_it_reads_anything(tmp_path):
    command = [sys.executable, "-c", MEMBER_CHECK_PROGRAM]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert result.stdout.split() in (["1", "1"], ["0", "0"])


GARBAGE_PROGRAM = """
import asyncio, gc, weakref
from fedauc import process

class Cycle:
    pass

async def count_freed_cycles():
    freed = asyncio.Queue()
    for _ in range(2):
        cycle = Cycle()
        cycle.reference = cycle
        weakref.finalize(cycle, freed.put_nowait, None)
        gc.collect()  # Moves it to the oldest generation.
        del cycle
        await asyncio.wait_for(freed.get(), 20)
        print("freed")

process.FULL_COLLECTION_INTERVAL_SECONDS = 0.05
process.run_service(count_freed_cycles())
"""


def test_idle_service_frees_old_reference_cycles():
    result = subprocess.run([sys.executable, "-c", GARBAGE_PROGRAM], capture_output=True, text=True)
    assert result.stdout.split() == ["freed"] * 2
