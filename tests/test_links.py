"""Every relative link in the Markdown files resolves, with its anchor."""

import re
from pathlib import Path
from urllib.parse import unquote, urlsplit

import pytest
from markdown_it import MarkdownIt

ROOT = Path(__file__).parents[1]
DIRECTORIES = "benchmarks", "docs", "examples", "experiments", "journal"
PAGES = sorted(
    [*ROOT.glob("*.md"), *(page for name in DIRECTORIES for page in (ROOT / name).rglob("*.md"))]
)


def parse_page(page):
    return MarkdownIt().enable("table").parse(page.read_text(encoding="utf-8"))


def list_anchors(page):
    """Follow GitHub's rule for the first heading with each text."""
    tokens = parse_page(page)
    headings = (
        "".join(child.content for child in tokens[index + 1].children)
        for index, token in enumerate(tokens)
        if token.type == "heading_open"
    )
    return [re.sub(r"[^\w\- ]", "", text.lower()).replace(" ", "-") for text in headings]


def is_broken(page, link):
    url = urlsplit(link)
    if url.scheme:
        return False
    target = page.parent / (unquote(url.path) or page.name)
    if target.exists() and target.suffix == ".md" and url.fragment:
        return unquote(url.fragment) not in list_anchors(target)
    return not target.exists()


def list_broken_links(page):
    children = (child for token in parse_page(page) for child in token.children or [])
    links = filter(None, (child.attrGet("href") or child.attrGet("src") for child in children))
    return [link for link in links if is_broken(page, link)]


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_relative_links_resolve(page):
    assert list_broken_links(page) == []


def test_missing_files_and_anchors_are_reported(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "## 2. Run `job`\n[a](#2-run-job) [b](page.md#comment) ![c](absent.png)\n"
        "```sh\n# comment\n[d](example.md)\n```\n"
    )
    assert list_broken_links(page) == ["page.md#comment", "absent.png"]


def test_pages_that_the_source_names_exist():
    texts = (path.read_text(encoding="utf-8") for path in (ROOT / "src").rglob("*.py"))
    names = {name for text in texts for name in re.findall(r"(?:docs|journal)/[\w/-]+\.md", text)}
    assert [name for name in names if not (ROOT / name).exists()] == []


def test_known_issues_name_exactly_the_files_with_expected_failures():
    page = (ROOT / "docs/reference/known-issues.md").read_text(encoding="utf-8")
    paths = (path for path in (ROOT / "tests").rglob("test_*.py") if path != Path(__file__))
    names = {str(path.relative_to(ROOT)) for path in paths if "mark.xfail" in path.read_text()}
    assert set(re.findall(r"tests/[\w/]+\.py", page)) == names
