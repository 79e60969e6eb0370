"""The base types of the messages between members and replicas."""

from typing import Annotated

import msgspec

Number = Annotated[int, msgspec.Meta(ge=0, le=1 << 62)]


class Message(msgspec.Struct, tag=True, frozen=True, gc=False):
    pass
