"""The promoted model on its way to the members."""

from fedauc.protocol.message import Message, Number
from fedauc.protocol.stored_model import StoredModel

HeldPromotion = Number  # The version of the `PromotedModel` that a member holds, or 0.


class PromotedModel(Message, frozen=True):
    """Sent by the leader to a member that holds another version."""

    model: StoredModel
