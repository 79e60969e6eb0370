"""No test module is imported, and the source files that the manual names exist."""

import ast
import re
from pathlib import Path

ROOT = Path(__file__).parents[1]


def list_imported_names(path):
    for node in ast.walk(ast.parse(path.read_text(encoding="utf-8"))):
        if isinstance(node, ast.Import | ast.ImportFrom):
            prefix = f"{node.module}." if isinstance(node, ast.ImportFrom) else ""
            yield from (prefix + alias.name for alias in node.names)


def test_no_module_imports_a_test_module():
    paths = (
        path for name in ("benchmarks", "testing", "tests") for path in (ROOT / name).rglob("*.py")
    )
    imports = [
        (str(path.relative_to(ROOT)), name)
        for path in paths
        for name in list_imported_names(path)
        if re.match(r"tests\.(\w+\.)*test_", name)
    ]
    assert imports == []


def test_source_files_that_the_manual_names_exist():
    pages = [ROOT / "README.md", ROOT / "CONTRIBUTING.md", *(ROOT / "docs").rglob("*.md")]
    texts = (page.read_text(encoding="utf-8") for page in pages)
    names = {name for text in texts for name in re.findall(r"`(\w+/[\w/]+\.py)`", text)}
    directories = ROOT, ROOT / "src/fedauc"
    assert names
    assert [name for name in names if not any((path / name).exists() for path in directories)] == []
