"""Earlier members stay connected: their messages still decode, and ours still have their fields.

Only before 0.5.0 is released may `python -m tests.upgrade.write_member_messages` fix a failure.
"""

import lzma

import msgspec
import pytest

from fedauc.errors import FedaucError
from fedauc.member.promoted_model import ModelFile, PromotionFollower
from fedauc.protocol import member_messages as messages
from fedauc.protocol.features import MEMBER_FEATURES
from fedauc.protocol.promoted_model import PromotedModel
from fedauc.protocol.stored_model import StoredModel
from fedauc.training.contract.interface import MemberPlan
from fedauc.wire import IGNORABLE_FIELDS_KEY
from tests.upgrade.write_member_messages import PATH

DECODERS = {"sent": messages.decode_member_message, "received": messages.decode_replica_message}
RELEASED_FEATURES = {  # Those of the members of 0.5.0 and 0.6.0.
    *("masked_payload_4", "sum_noise", "id_column", "report_filter", "member_rule"),
    *("column_ranges", "boosting", "evaluation"),
}
RECORD = msgspec.msgpack.decode(lzma.decompress(PATH.read_bytes()))


def list_messages(message_type):
    decoded = (DECODERS[direction](data) for direction, data in RECORD)
    return [message for message in decoded if isinstance(message, message_type)]


def find_added_fields(old, new, prefix=""):
    """Assert that `new` has all of `old`, and yield the names of its other non-nil fields."""
    if isinstance(old, dict):
        assert old.keys() <= new.keys(), prefix
        for key, value in new.items():
            if key in old:
                yield from find_added_fields(old[key], value, f"{prefix}{key}.")
            elif value is not None:
                yield f"{prefix}{key}"
    elif isinstance(old, list):
        for old_item, new_item in zip(old, new, strict=True):
            yield from find_added_fields(old_item, new_item, prefix)
    else:
        assert old == new, prefix


def compare_encodings(data, value):
    """Return the fields for which the release that encoded `data` would refuse `value`."""
    fields = msgspec.msgpack.decode(messages.encode_message(value))
    ignorable_fields = fields.pop(IGNORABLE_FIELDS_KEY, ())
    return set(find_added_fields(msgspec.msgpack.decode(data), fields)) - set(ignorable_fields)


def test_each_message_keeps_its_fields():
    for direction, data in RECORD:
        message = DECODERS[direction](data)
        added_fields = compare_encodings(data, message)
        assert not (added_fields and isinstance(message, messages.Assignment))


def test_earlier_members_and_replicas_have_no_job_in_common_with_this_release():
    assignment = list_messages(messages.Assignment)[0]
    assert set(MEMBER_FEATURES) - RELEASED_FEATURES
    with pytest.raises(FedaucError, match="upgrade the replicas first"):
        _ = assignment.plan


def test_promoted_model_with_fields_of_a_newer_release_is_written_once_or_refused(tmp_path):
    promoted, follower = list_messages(PromotedModel)[-1], PromotionFollower(ModelFile(tmp_path))
    fields = msgspec.msgpack.decode(promoted.data)
    for value, write_count in (1, 0), (None, 1):
        data = messages.encode_message(fields | {"new_field": value})
        follower.handle_promotion(msgspec.structs.replace(promoted, data=data))
        assert sum(follower.update_store() is not None for _ in range(3)) == write_count


@pytest.mark.parametrize(
    "message_type", [messages.MemberMessage, messages.ReplicaMessage, MemberPlan, StoredModel]
)
def test_no_struct_has_positional_fields(message_type):
    _, components = msgspec.json.schema_components([message_type])
    assert components and not [name for name, item in components.items() if item["type"] == "array"]
