"""The errors with which a replica answers an operator's request."""

from fedauc.errors import FedaucError

REVOKED_OPERATOR_MESSAGE = "this operator certificate is revoked"


class RequestError(FedaucError):
    """The leader refused the request."""


class StaleRequestError(RequestError):
    """The state has changed since the `read_index` of a `ConditionalRequest`."""


class UnavailableError(FedaucError):
    """No replica could answer."""
