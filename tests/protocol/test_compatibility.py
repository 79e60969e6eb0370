"""What a member or a replica does with the messages of a newer release."""

import subprocess
import sys

import msgspec
import pytest
import zstandard

from fedauc.data.features.spec import CategoricalFeature, FeatureSpec, NumericFeature
from fedauc.protocol.compressed_spec import decompress_spec
from fedauc.protocol.features import MEMBER_FEATURES
from fedauc.protocol.member_messages import (
    Assignment,
    Decline,
    Notice,
    Reply,
    decode_member_message,
    decode_replica_message,
    encode_message,
)
from fedauc.training.contract.interface import MemberPlan
from fedauc.training.contract.settings import TrainingSettings
from fedauc.wire import UnsupportedFeatureError
from tests.coordinator.live_cluster import run_cluster
from tests.support import wait_until

PLAN = MemberPlan(TrainingSettings(), 3, 0, 1, (1, 1))
AMOUNT = NumericFeature("amount", (0.0, 1.0), (0.0, 1.0))
SPEC = FeatureSpec((AMOUNT, CategoricalFeature("code", ("a",), quantity=AMOUNT)))
MEMBER_WITHOUT_FEATURES = """
from fedauc.cli.main import main
from fedauc.protocol import features

features.MEMBER_FEATURES = ()
main()
"""


def convert_to_fields(value):
    return msgspec.msgpack.decode(encode_message(value))


def decode_job(fields, is_announcement):
    """Decode `fields` as a member does, and return the plan and the spec."""
    spec = zstandard.compress(encode_message(fields["spec"]))
    encoded = {"encoded_plan": encode_message(fields["plan"]), "compressed_spec": spec}
    message = fields["assignment"] | encoded
    if not is_announcement:
        message = convert_to_fields(Reply(None, None, None)) | {"assignment": message}
    decoded = decode_replica_message(encode_message(message))
    assignment = decoded if is_announcement else decoded.assignment
    return assignment.plan, decompress_spec(assignment.compressed_spec)


def create_job_fields():
    assignment = Assignment(1, "job", "label", b"", b"", "", MEMBER_FEATURES)
    return convert_to_fields({"assignment": assignment, "plan": PLAN, "spec": SPEC})


def find_structs(fields, value, prefix=""):
    """Yield the map of each struct in `value`, with the prefix of its dotted names."""
    if isinstance(value, msgspec.Struct):
        yield fields, prefix
        for name in list(fields.keys() & value.__struct_fields__):
            yield from find_structs(fields[name], getattr(value, name), f"{prefix}{name}.")
    elif isinstance(value, tuple):
        for item_fields, item in zip(fields, value, strict=True):
            yield from find_structs(item_fields, item, prefix)


@pytest.mark.parametrize("is_announcement", [False, True])
@pytest.mark.parametrize(
    ("part", "value"), [("assignment", Notice("")), ("plan", PLAN), ("spec", SPEC)]
)
def test_unknown_field_at_any_depth_declines_the_job_unless_it_is_nil_or_ignorable(
    part, value, is_announcement
):
    fields = create_job_fields()
    for struct_fields, prefix in find_structs(fields[part], value):
        for rule in 0, False, "", [], {"limit": 5}:
            struct_fields["new_rule"], fields[part]["ignorable_fields"] = rule, ["other"]
            with pytest.raises(UnsupportedFeatureError, match=f"{prefix}new_rule'; install a"):
                decode_job(fields, is_announcement)
            fields[part]["ignorable_fields"] = [f"{prefix}new_rule"]
            assert decode_job(fields, is_announcement) == (PLAN, SPEC)
        struct_fields["new_rule"], fields[part]["ignorable_fields"] = None, []
        assert decode_job(fields, is_announcement) == (PLAN, SPEC)


def test_unknown_value_of_a_known_setting_declines_the_job():
    fields = create_job_fields()
    fields["plan"]["settings"]["objective"] = "listwise"
    with pytest.raises(UnsupportedFeatureError, match=r"'listwise'.*settings.objective"):
        decode_job(fields, is_announcement=False)


@pytest.mark.parametrize(
    ("decode", "message"),
    [(decode_member_message, Decline(1, "reason")), (decode_replica_message, Notice("text"))],
)
def test_unknown_message_fields_are_ignored(decode, message):
    fields = convert_to_fields(message) | {"new_field": 1}
    assert decode(encode_message(fields)) == message


def test_member_ignores_an_unknown_message_type():
    assert decode_replica_message(encode_message({"type": "NewMessage"})) is None


def test_member_that_lacks_a_feature_declines_each_job_and_stays_connected(tmp_path):
    with run_cluster(tmp_path, ["old_bank"]) as cluster:
        directory = cluster.directory / "members" / "old_bank"
        data_path = next((tmp_path / "data" / "members").iterdir())
        command = [sys.executable, "-c", MEMBER_WITHOUT_FEATURES, "member", directory]
        with subprocess.Popen([*command, "--data", data_path]) as process:
            try:
                get_status = cluster.client.get_job_status
                for _ in range(2):
                    job = cluster.submit_job(rounds=100_000)
                    reason = wait_until(lambda: get_status().declined_members.get("old_bank"))
                    assert "does not support the feature 'rounds_7'; install a newer" in reason
                    cluster.wait_for_versions(1)
                    cluster.client.cancel_job(job.job_id)
                    assert get_outcome(cluster, "old_bank").update_count == 0
            finally:
                process.kill()


def get_outcome(cluster, name):
    return next(item for item in cluster.client.get_job_report().members if item.name == name)
