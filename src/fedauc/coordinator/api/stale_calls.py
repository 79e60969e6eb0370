"""Each connection's last stale request, which its client can repeat without uploading it again."""

from typing import NamedTuple

from msgspec.structs import replace

from fedauc.protocol import operator_messages as api
from fedauc.protocol.operator_errors import UNKNOWN_CALL_MESSAGE, StaleRequestError
from fedauc.transport.endpoints import Connection


class _StaleCall(NamedTuple):
    connection: Connection
    call_id: int
    request: api.OperatorRequest


class StaleCalls:
    def __init__(self) -> None:
        self._calls: list[_StaleCall] = []

    def add_call(self, connection: Connection, call_id: int, request: object) -> None:
        if isinstance(request, api.OperatorRequest) and not isinstance(request, api.RepeatCall):
            others = (call for call in self._calls if call.connection is not connection)
            self._calls = [call for call in others if call.connection.is_open]
            self._calls.append(_StaleCall(connection, call_id, request))

    def pop_request(
        self, connection: Connection, repetition: api.RepeatCall
    ) -> api.OperatorRequest:
        for index, call in enumerate(self._calls):
            if call.connection is connection and call.call_id == repetition.call_id:
                del self._calls[index]
                if isinstance(call.request, api.ConditionalRequest):
                    return replace(call.request, read_index=repetition.read_index)
                break
        raise StaleRequestError(UNKNOWN_CALL_MESSAGE)
