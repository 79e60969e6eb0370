import msgspec
import pytest

from fedauc.protocol.job import JobFileError, JobSpec, load_job_spec
from fedauc.protocol.member_messages import (
    MemberMessage,
    ReplicaMessage,
)
from fedauc.rounds.state.records import Record


def test_no_stored_or_wire_struct_refuses_a_setting_of_another_release():
    _, components = msgspec.json.schema_components([Record, MemberMessage, ReplicaMessage, JobSpec])
    assert "TrainingSettings" in components
    assert not [name for name, item in components.items() if "additionalProperties" in item]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("local_steps = 2", "`local_steps` was removed"),
        ("holdout_source = 'members'", "`holdout_source` is not supported.*set `holdout`"),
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
