"""The manual's reference pages are complete."""

import re
from pathlib import Path

import msgspec
import typer.main

from fedauc.cli.main import app
from fedauc.protocol.job import JobSpec

DOCS_DIRECTORY = Path(__file__).parents[1] / "docs"


def list_command_names(command, name):
    if not hasattr(command, "commands"):
        return [name]
    children = command.commands.items()
    return [leaf for key, child in children for leaf in list_command_names(child, f"{name} {key}")]


def test_command_reference_lists_exactly_the_commands():
    text = (DOCS_DIRECTORY / "reference" / "commands.md").read_text()
    documented = re.findall(r"^\| `(fedauc(?: [a-z]+)+)", text, re.MULTILINE)
    assert sorted(documented) == sorted(list_command_names(typer.main.get_command(app), "fedauc"))


def test_job_key_reference_lists_exactly_the_top_level_keys():
    text = (DOCS_DIRECTORY / "reference" / "job-keys.md").read_text()
    first_cells = " ".join(re.findall(r"^\| (.*?) \|", text, re.MULTILINE))
    documented = set(re.findall(r"`\[?([a-z_]+)", first_cells))
    assert documented == {field.encode_name for field in msgspec.structs.fields(JobSpec)}


def test_index_links_to_every_page():
    linked = set(re.findall(r"\]\((\w[\w/-]+\.md)\)", (DOCS_DIRECTORY / "README.md").read_text()))
    pages = DOCS_DIRECTORY.glob("*/*.md")
    assert linked == {str(page.relative_to(DOCS_DIRECTORY)) for page in pages}
