"""Assembles the page as one HTML document that loads nothing else.

Users' text reaches the page only as JSON, and the script inserts it only as text nodes. The
content security policy allows the bundled script and style, by digest, and nothing more.
"""

import base64
import hashlib
from collections.abc import Sequence
from importlib import resources
from string import Template

import msgspec

from fedauc.coordinator.dashboard.view import View

SCRIPT_NAMES = ("dom.js", "charts.js", "tables.js", "alerts.js", "evaluations.js", "page.js")


def render_page(view: View | None) -> str:
    """Embed `view`. Without one, the page polls the server that delivered it."""
    return render_document("page.html", SCRIPT_NAMES, view)


def render_document(template_name: str, script_names: Sequence[str], view: object) -> str:
    style = _read_asset("style.css")
    script = "".join(map(_read_asset, script_names))
    policy = (
        f"default-src 'none'; script-src {_hash_source(script)}; style-src {_hash_source(style)}; "
        "connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'"
    )
    # Without "<", the JSON cannot end its element or open a comment.
    data = msgspec.json.encode(view).decode().replace("<", "\\u003c")
    template = Template(_read_asset(template_name))
    return template.substitute(policy=policy, style=style, script=script, data=data)


def _read_asset(name: str) -> str:
    return (resources.files(__package__) / "assets" / name).read_text(encoding="utf-8")


def _hash_source(source: str) -> str:
    return f"'sha256-{base64.b64encode(hashlib.sha256(source.encode()).digest()).decode()}'"
