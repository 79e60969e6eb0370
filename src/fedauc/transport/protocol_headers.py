"""Two parties exchange no message unless their handshakes list a common protocol.

The names and the formats of these headers never change.
"""

from collections.abc import Sequence

from websockets.datastructures import Headers

from fedauc import __version__
from fedauc.pki.identity import Role

# A release adds a protocol for members and operators to the earlier ones. Servers have only one.
CLIENT_PROTOCOLS, SERVER_PROTOCOLS = ("client-5",), ("server-7",)
SERVED_MODEL_PROTOCOL = "served-model-1"  # An extension. Without it, `ServedModel` is refused.
MISMATCH_PREFIX = "the releases have no common protocol: "
_RELEASE_HEADER, _PROTOCOLS_HEADER = "Fedauc-Release", "Fedauc-Protocols"
_MAX_RELEASE_LENGTH = 40


def encode_headers() -> Sequence[tuple[str, str]]:
    protocols = " ".join([*CLIENT_PROTOCOLS, *SERVER_PROTOCOLS, SERVED_MODEL_PROTOCOL])
    return [(_RELEASE_HEADER, __version__), (_PROTOCOLS_HEADER, protocols)]


def read_release(headers: Headers) -> str:
    return "".join(headers.get_all(_RELEASE_HEADER))[:_MAX_RELEASE_LENGTH] or "0.4.0 or earlier"


def read_protocols(headers: Headers) -> set[str]:
    return set(" ".join(headers.get_all(_PROTOCOLS_HEADER)).split())


def describe_mismatch(own_role: Role, peer_role: Role, peer_headers: Headers) -> str:
    """Return why the parties cannot talk, or "" if they can."""
    are_servers = {own_role, peer_role} <= {"replica", "worker"}
    if read_protocols(peer_headers) & set(SERVER_PROTOCOLS if are_servers else CLIENT_PROTOCOLS):
        return ""
    return (
        f"{MISMATCH_PREFIX}the {peer_role} runs fedauc {read_release(peer_headers)} and the "
        f"{own_role} runs {__version__}; upgrade the older one"
    )
