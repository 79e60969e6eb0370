import msgspec
import pytest

from fedauc.protocol.job import JobFileError, JobSpec, load_job_spec
from fedauc.protocol.member_messages import (
    PROTOCOL_VERSION,
    Leadership,
    MemberMessage,
    ProtocolVersionError,
    ReplicaMessage,
    decode_member_message,
    decode_replica_message,
    encode_message,
)
from fedauc.rounds.records import Record


def test_no_stored_or_wire_struct_refuses_a_setting_of_another_release():
    _, components = msgspec.json.schema_components([Record, MemberMessage, ReplicaMessage, JobSpec])
    assert "TrainingSettings" in components
    assert not [name for name, item in components.items() if "additionalProperties" in item]


@pytest.mark.parametrize(
    ("decode", "fields", "replica_version", "member_version"),
    [
        (decode_member_message, {"type": "GetSchema"}, PROTOCOL_VERSION, 1),
        (decode_member_message, {"type": "Subscribe", "newest": None}, PROTOCOL_VERSION, 1),
        (decode_member_message, {"type": "Subscribe", "protocol_version": 9}, PROTOCOL_VERSION, 9),
        (
            decode_replica_message,
            {"type": "Leadership", "protocol_version": 1},
            1,
            PROTOCOL_VERSION,
        ),
        (
            decode_replica_message,
            {"type": "Leadership", "protocol_version": 9},
            9,
            PROTOCOL_VERSION,
        ),
    ],
)
def test_other_protocol_is_refused_with_both_versions_whatever_its_fields(
    decode, fields, replica_version, member_version
):
    message = f"protocol {replica_version} and the member uses protocol {member_version};"
    with pytest.raises(ProtocolVersionError, match=message):
        decode(encode_message(fields))


def test_greeting_has_the_fields_from_which_a_member_of_protocol_1_reports_the_mismatch():
    fields = msgspec.msgpack.decode(encode_message(Leadership(3)))
    expected = {"type": "Leadership", "term": 3, "protocol_version": PROTOCOL_VERSION}
    assert fields.items() >= expected.items()


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("local_steps = 2", "`local_steps` was removed"),
        ("max_update_age = 2\nfinal_update_age = 1", "max_update_age` was.*final_update_age` was"),
        ("[screening]\nwork_audit = false", "`screening.work_audit` was removed"),
        ("[model]\nhidden_size = [4]", "unknown field `model.hidden_size`"),
        (
            "[[features.spec]]\ntype = 'categorical'\ncolumn = 'a'\ncategories = ['x']\nknot = 1",
            "unknown field `features.spec.knot`",
        ),
    ],
)
def test_job_file_refuses_unknown_keys_at_any_depth(tmp_path, text, message):
    (tmp_path / "job.toml").write_text(text)
    with pytest.raises(JobFileError, match=message):
        load_job_spec(tmp_path / "job.toml")
