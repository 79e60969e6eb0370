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
