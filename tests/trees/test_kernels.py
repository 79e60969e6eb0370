import subprocess
import sys

MODULE = """
from fedauc.trees.kernels import compile_loop

@compile_loop
def increment_number(number):
    return number + 1

assert increment_number(1) == 2
print(sum(increment_number.stats.cache_hits.values()))
"""


def count_cache_hits(directory):
    environment = {"HOME": str(directory / "home")}
    command = [sys.executable, directory / "module.py"]
    return int(subprocess.run(command, env=environment, check=True, capture_output=True).stdout)


def test_loops_need_no_writable_cache_directory(tmp_path):
    (tmp_path / "module.py").write_text(MODULE)
    for name in ("__pycache__", "home"):  # A file prevents a directory of its name, also for root.
        (tmp_path / name).touch()
    assert count_cache_hits(tmp_path) == 0


def test_cached_loop_does_not_load_the_compiler(tmp_path):
    (tmp_path / "module.py").write_text(MODULE)
    script = "import module, sys; print('numba.np.linalg' in sys.modules)"
    command, environment = [sys.executable, "-c", script], {"HOME": str(tmp_path / "home")}
    outputs = [subprocess.check_output(command, cwd=tmp_path, env=environment) for _ in range(2)]
    assert [item.split() for item in outputs] == [[b"0", b"True"], [b"1", b"False"]]


def test_truncated_cache_is_replaced(tmp_path):
    (tmp_path / "module.py").write_text(MODULE)
    count_cache_hits(tmp_path)
    for path in (tmp_path / "__pycache__").glob("*.nb?"):
        path.write_bytes(b"")
    assert [count_cache_hits(tmp_path) for _ in range(2)] == [0, 1]
