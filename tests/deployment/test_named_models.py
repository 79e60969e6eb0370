"""A member's models, in the roster and in member.toml."""

import pytest

from fedauc.deployment.applicants import Applicant
from fedauc.deployment.config import ConfigError, ReplicaAddress, load_member_config
from fedauc.deployment.provisioning import create_deployment, enroll_applicants
from fedauc.deployment.roster import load_roster, mark_revoked
from fedauc.errors import FedaucError
from fedauc.member.consent import extend_consent, load_consent


@pytest.fixture
def directory(tmp_path):
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    return tmp_path


def enroll_bank(directory, row_ceilings=None, **fields):
    enroll_applicants(directory, [Applicant("member", "bank", row_ceilings, **fields)])
    return load_roster(directory / "operator").members["bank"].list_models()


def test_each_model_keeps_its_ceilings_through_renewals(directory):
    assert enroll_bank(directory, (1, 2)) == {"default": (1, 2)}
    assert enroll_bank(directory, (3, 4), model_name="mule") == {"default": (1, 2), "mule": (3, 4)}
    assert enroll_bank(directory, (5, 6)) == {"default": (5, 6), "mule": (3, 4)}
    assert enroll_bank(directory, former_model_name="default") == {"mule": (3, 4)}
    assert enroll_bank(directory) == {"mule": (3, 4)}
    assert enroll_bank(directory, output_directory=directory / "new") == {"mule": (3, 4)}
    config = load_member_config(directory / "new")
    assert config.list_model_names() == ["mule"] and config.credentials.identity.lacks_default_model


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"model_name": "../up"}, "model name '../up' must be"),
        ({"model_name": "cards.v2"}, "model name 'cards.v2' must be"),
        ({"model_name": ""}, "model name '' must be"),
        ({"former_model_name": "scam"}, "not enrolled for the model 'scam'"),
        ({"row_ceilings": (1, 2)}, "name the model of the row ceilings"),
    ],
)
def test_invalid_change_leaves_the_roster_unchanged(directory, fields, message):
    enroll_bank(directory, model_name="mule")
    roster = load_roster(directory / "operator")
    with pytest.raises(FedaucError, match=message):
        enroll_bank(directory, **fields)
    assert load_roster(directory / "operator") == roster


def test_new_key_after_a_revocation_has_the_same_models(directory):
    enroll_bank(directory, (3, 4), model_name="mule")
    mark_revoked(directory / "operator", "member", "bank")
    assert enroll_bank(directory) == {"mule": (3, 4)}


def test_each_model_has_its_own_data_and_consent(directory):
    enroll_bank(directory)
    member_directory = directory / "members" / "bank"
    with (member_directory / "member.toml").open("a") as file:
        file.write('\n[models.mule]\ndata = "mule.csv"\n')
    config = load_member_config(member_directory)
    assert config.list_model_names() == ["mule"]
    config.data = "cards.csv"
    configs = map(config.select_model, config.list_model_names())
    assert [(item.data, item.state_directory) for item in configs] == [
        ("cards.csv", member_directory),
        ("mule.csv", member_directory / "models" / "mule"),
    ]
    with pytest.raises(ConfigError, match="has no model 'scam'; its models are default, mule"):
        config.select_model("scam")
    with pytest.raises(FedaucError, match="name one of default, mule with --model"):
        extend_consent(member_directory, findings=["scale"])
    extend_consent(member_directory, findings=["scale"], model_name="mule")
    assert load_consent(member_directory / "models" / "mule").allowed_findings == ["scale"]
    assert load_consent(member_directory).allowed_findings == []
