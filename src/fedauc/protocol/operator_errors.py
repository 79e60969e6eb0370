"""The errors with which a replica answers an operator's request."""

from fedauc.errors import FedaucError

UNKNOWN_CALL_MESSAGE = "the replica does not hold that call"  # The answer to a `RepeatCall`.
REVOKED_OPERATOR_MESSAGE = "this operator certificate is revoked"


class RequestError(FedaucError):
    """The leader refused the request."""


class StaleRequestError(RequestError):
    """The state has changed since the `read_index` of a `ConditionalRequest`."""

    call_id = 0  # The client sets it.

    call_id = 0  # The client sets it.


class UnavailableError(FedaucError):
    """No replica could answer."""
