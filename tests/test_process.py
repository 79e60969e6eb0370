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
