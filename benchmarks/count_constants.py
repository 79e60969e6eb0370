"""Count the numeric constants of the learning code.

    python -m benchmarks.count_constants [--list]

A constant is an upper-case, module-level name whose assignment contains a numeric literal.
"""

import argparse
import ast
from collections.abc import Iterator
from pathlib import Path

import fedauc

PACKAGES = "algorithms", "training", "screening"


def list_constants(path: Path) -> Iterator[str]:
    for statement in ast.parse(path.read_text()).body:
        if not isinstance(statement, ast.Assign | ast.AnnAssign):
            continue
        nodes = list(ast.walk(statement))
        if any(isinstance(n, ast.Constant) and type(n.value) in (int, float) for n in nodes):
            names = (n.id for n in nodes if isinstance(n, ast.Name) and type(n.ctx) is ast.Store)
            yield from filter(str.isupper, names)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--list", action="store_true", help="print each file's constants")
    arguments, root, total = parser.parse_args(), Path(fedauc.__file__).parent, 0
    for package in PACKAGES:
        constants = {path: [*list_constants(path)] for path in (root / package).rglob("*.py")}
        if arguments.list:
            for path, names in sorted(constants.items()):
                print(f"  {path.name}: {' '.join(names)}")
        count = sum(map(len, constants.values()))
        total += count
        print(f"{package}: {count}")
    print(f"total: {total}")


if __name__ == "__main__":
    main()
