"""Members of 0.5.0 keep working: their messages still decode, and ours still have their fields.

Only before 0.5.0 is released may `python -m tests.upgrade.write_member_messages` fix a failure.
"""

import lzma

import msgspec
import numpy as np
import pytest
import zstandard
from msgspec.structs import replace

from fedauc.data.encoding.rows import MemberRows
from fedauc.data.features.spec import CategoricalFeature
from fedauc.data.features.split import Split, SplitRule
from fedauc.masking.codec import UpdateCodec
from fedauc.member.promoted_model import ModelFile, PromotionFollower
from fedauc.protocol import member_messages as messages
from fedauc.protocol.compressed_spec import compress_spec, decompress_spec
from fedauc.protocol.features import list_required_features
from fedauc.protocol.promoted_model import PromotedModel, decode_stored_model, encode_stored_model
from fedauc.protocol.stored_model import StoredModel
from fedauc.training.contract.increments import join_broadcast
from fedauc.training.contract.interface import MemberPlan
from fedauc.training.contract.masked_payload import admit_leader_payload
from fedauc.training.member.local import create_local_trainer
from fedauc.wire import IGNORABLE_FIELDS_KEY
from tests.upgrade.write_member_messages import PATH

DECODERS = {"sent": messages.decode_member_message, "received": messages.decode_replica_message}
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


def test_job_that_uses_nothing_new_gets_no_new_instruction():
    assignment = list_messages(messages.Assignment)[0]
    spec_data, promoted = assignment.compressed_spec, list_messages(PromotedModel)[-1]
    for data, value in [
        (assignment.encoded_plan, assignment.plan),
        (zstandard.decompress(spec_data), decompress_spec(spec_data)),
        (promoted.data, decode_stored_model(promoted.data)),
    ]:
        assert compare_encodings(data, value) == set()
    required_features = list_required_features(assignment.plan, decompress_spec(spec_data))
    assert set(required_features) <= set(assignment.required_features)


def test_broadcasts_of_both_stages_give_updates_with_the_layout_of_the_recorded_ones():
    plan, generator = list_messages(messages.Assignment)[0].plan, np.random.default_rng(0)
    classes = [np.zeros((count, plan.input_width), np.float32) for count in (50, 200)]
    for rows in classes:
        rows[:, plan.continuous_inputs] = generator.normal(size=(len(rows), 1))
    trainer = create_local_trainer(plan, MemberRows(*classes, (50, 200)), noise_seed=0)
    updates = {update.base_version: update for update in list_messages(messages.Update)}
    model, stages = None, set()
    for message in list_messages(messages.Reply | messages.Proposal):
        received = message.model if isinstance(message, messages.Reply) else message.iterate
        if received and received.broadcast:
            model = received.complete_increments(model)
            broadcast, update = (
                join_broadcast(model.broadcast, model.increments),
                updates[model.version],
            )
            length = trainer.compute_update(broadcast, model.version).gradients.shape[1]
            encoded_length = UpdateCodec(length, model.gradient_norms).encoded_length
            admit_leader_payload(update.payload, model.version, encoded_length, update.helper_key)
            stages.add(bool(model.increments))
    assert stages == {False, True}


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


def test_rules_that_only_match_further_spellings_are_ignorable():
    model = decode_stored_model(list_messages(PromotedModel)[-1].data)
    feature = CategoricalFeature("name", ("a",), bucket_count=4)
    rule = SplitRule((), None, 0.75, time_column="time")
    old_spec = replace(
        model.feature_spec, features=(feature,), split=Split((rule,)), member_rule=rule
    )
    spec = replace(
        old_spec,
        features=(replace(feature, key_form="NFKC", has_long_hashes=True),),
        expands_float_ids=True,
    )
    rule = replace(rule, time_zone="America/Lima", keeps_float_ids=True, id_format="17")
    spec = replace(spec, split=Split((rule,)), member_rule=rule)
    old_fields = msgspec.msgpack.decode(messages.encode_message(old_spec))
    del old_fields["expands_float_ids"]
    for old, data, omitted_fields in [
        (
            old_fields | {"split": None},
            zstandard.decompress(compress_spec(spec)),
            {"split.rules.id_format", "split.rules.keeps_float_ids", "split.rules.time_zone"},
        ),
        (
            msgspec.msgpack.decode(messages.encode_message(model)) | {"feature_spec": old_fields},
            encode_stored_model(replace(model, feature_spec=spec)),
            set(),
        ),
    ]:
        fields = msgspec.msgpack.decode(data)
        ignorable_fields = set(fields.pop(IGNORABLE_FIELDS_KEY))
        assert set(find_added_fields(old, fields)) == ignorable_fields - omitted_fields
