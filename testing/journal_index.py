"""Writes the journal's index from the entries' titles: `python -m testing.journal_index`."""

from pathlib import Path

JOURNAL = Path(__file__).parents[1] / "journal"
INTRODUCTION = """# Journal

Each entry records a design decision or a bug, with the options that failed. An entry describes the
code of its time; the [manual](../docs/README.md) describes today's. A dagger (†) marks an
entry whose mechanism was replaced, in whole or in part.
`python -m testing.journal_index` writes this page.
"""


def format_entry(path: Path) -> str:
    title, _, body = path.read_text().partition("\n")
    mark = " †" if body.lstrip().startswith("> Superseded") else ""
    return f"- [{title.removeprefix('# ')}]({path.relative_to(JOURNAL)}){mark}\n"


def write_index() -> None:
    sections = {"Decisions": JOURNAL / "decisions"}
    sections |= {f"Bugs in `{path.name}`": path for path in sorted((JOURNAL / "bugs").iterdir())}
    text = INTRODUCTION
    for title, directory in sections.items():
        text += f"\n## {title}\n\n" + "".join(map(format_entry, sorted(directory.glob("*.md"))))
    (JOURNAL / "README.md").write_text(text)


if __name__ == "__main__":
    write_index()
