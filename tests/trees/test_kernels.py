import subprocess
import sys

from fedauc.trees import intrinsics, kernels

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


def test_cache_has_no_code_of_other_sources(tmp_path, monkeypatch):
    """Each source differs from the previous one in one input, and its first cache write fails."""
    path, intrinsics_path = tmp_path / "loop.py", tmp_path / "intrinsics.py"
    monkeypatch.setattr(intrinsics, "__file__", str(intrinsics_path))

    def run_loop(factor, offset):
        path.write_text(source := f"def scale(number):\n    return {factor} * number + OFFSET\n")
        exec(compile(source, path, "exec"), names := {"__name__": __name__, "OFFSET": offset})
        loop = kernels.compile_loop(names["scale"])
        assert loop(1) == factor + offset
        return sum(loop.stats.cache_hits.values())

    for factor, offset, intrinsics_text, version in [
        (2, 0, "", "1"),
        (3, 0, "", "1"),
        (3, 5, "", "1"),
        (3, 5, "changed", "1"),
        (3, 5, "changed", "2"),
    ]:
        intrinsics_path.write_text(intrinsics_text)
        monkeypatch.setattr(kernels, "__version__", version)
        with monkeypatch.context() as patch:
            patch.setattr(kernels.IndexDataCacheFile, "_save_data", lambda *_: 1 / 0)
            assert run_loop(factor, offset) == 0
        assert [run_loop(factor, offset) for _ in range(2)] == [0, 1]
