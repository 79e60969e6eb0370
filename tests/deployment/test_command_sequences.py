"""No seeded sequence of the authority's commands replaces a valid key, or keeps a revoked one."""

import shutil
from datetime import timedelta
from random import Random

import pytest
from msgspec.structs import replace

from fedauc.deployment import replica_changes
from fedauc.deployment.applicants import Applicant, ProvisioningError
from fedauc.deployment.config import ReplicaAddress, load_operator_config, load_replica_config
from fedauc.deployment.provisioning import create_deployment, enroll_applicants
from fedauc.deployment.renewals import sign_renewals
from fedauc.deployment.roster import ROSTER_FILE, edit_roster, load_roster, mark_revoked
from fedauc.member.renewal import install_certificate, prepare_renewal
from fedauc.pki.allowlist import Allowlist, create_key_change
from fedauc.pki.authority import read_identity
from fedauc.pki.certificates import CERTIFICATE_FILE, Credentials, read_certificate
from fedauc.pki.generation_pin import format_key_digest, write_pin
from fedauc.replication.generations.planning import plan_generation

STEP_COUNT = 25


def create_address(index):
    return ReplicaAddress(f"127.0.0.{index + 1}", 1, 2, 3)


def read_key_digest(directory):
    return format_key_digest(read_identity(read_certificate(directory / CERTIFICATE_FILE)))


def apply_generation(operator_directory, key_digests):
    """Start a generation of the next voters that `key_digests` has, by replica ID."""
    parent = load_operator_config(operator_directory).get_generation()
    voters = [
        replace(
            voter, voter_id="voter", key_digest=voter.key_digest or key_digests[voter.replica_id]
        )
        for voter in replica_changes.list_next_voters(load_roster(operator_directory), parent)
        if voter.replica_id in key_digests
    ]
    generation = plan_generation(parent, 1, voters, "")
    write_pin(operator_directory, generation)
    replica_changes.complete_changes(operator_directory, generation)
    return {voter.replica_id: voter.key_digest for voter in voters}


class ReplicaSequence:
    """`keys` are those of the voters, and `pending_keys` those of the changes, by replica ID."""

    def __init__(self, root, random):
        self.root, self.random, self.step = root, random, 0
        self.deployment, self.operator = root / "consortium", root / "consortium/operator"
        create_deployment(self.deployment, list(map(create_address, range(3))))
        self.keys = {id_: read_key_digest(self.deployment / f"replicas/{id_}") for id_ in range(3)}
        self.pending_keys, self.used_keys = {}, set(self.keys.values())
        self.actions = [self.replace_replica, self.renew_replica] * 2 + [
            self.remove_replica,
            self.cancel_changes,
            self.apply_changes,
        ]

    def list_next_keys(self):
        return {id_: key for id_, key in (self.keys | self.pending_keys).items() if key}

    def enroll_replica(self, applicant, directory):
        replica_id = int(applicant.name)
        rekeyed_applicants = enroll_applicants(self.deployment, [applicant])
        key_digest = read_key_digest(directory)
        if key_digest not in self.used_keys:
            self.used_keys.add(key_digest)
            self.pending_keys[replica_id] = key_digest
        assert key_digest == self.list_next_keys().get(replica_id), "a revoked key is certified"
        return rekeyed_applicants

    def replace_replica(self):
        replica_id, directory = self.random.randrange(3), self.root / str(self.step)
        address = self.random.choice([None, create_address(3 + self.step)])
        applicant = Applicant("replica", str(replica_id), output_directory=directory)
        self.enroll_replica(replace(applicant, replica_address=address), directory)

    def renew_replica(self):
        replica_id = self.random.randrange(3)
        expected_key = self.list_next_keys().get(replica_id)
        directory = self.deployment / f"replicas/{replica_id}"
        shutil.rmtree(directory)
        rekeyed = self.enroll_replica(Applicant("replica", str(replica_id)), directory)
        assert bool(rekeyed) == (expected_key is None)
        assert expected_key in (None, read_key_digest(directory)), "a valid key is replaced"

    def remove_replica(self):
        if len(next_keys := self.list_next_keys()) > 1:
            replica_id = self.random.choice(sorted(next_keys))
            replica_changes.record_removal(load_operator_config(self.operator), str(replica_id))
            self.pending_keys[replica_id] = None

    def cancel_changes(self):
        replica_changes.cancel_changes(self.operator)
        self.pending_keys = {}

    def apply_changes(self):
        keys = self.list_next_keys()
        unchanged_ids = sorted(keys.keys() - self.pending_keys.keys())
        if len(keys) > 1 and unchanged_ids and self.random.random() < 0.3:
            del keys[self.random.choice(unchanged_ids)]  # A forced generation can omit it.
        assert apply_generation(self.operator, keys) == keys
        self.keys, self.pending_keys = keys, {}


class MemberSequence:
    """`allowlist` and `members` stand for the log. The bank runs the directory `bank`."""

    def __init__(self, root, random):
        self.root, self.random, self.step = root, random, 0
        self.deployment, self.operator = root / "consortium", root / "consortium/operator"
        self.bank, self.output = root / "bank", self.deployment / "members/bank"
        create_deployment(self.deployment, [create_address(0)])
        self.allowlist, self.members, self.ceilings = Allowlist(), {}, (1, 1)
        self.revoked_identities, self.backups = [], []
        self.enroll_member(self.ceilings)
        self.install_directory()
        self.actions = [self.renew_automatically, self.change_ceilings, self.restore_roster] * 2 + [
            self.renew_manually,
            self.replace_stolen_key,
        ]

    def enroll_member(self, ceilings=None, is_published=True):
        applicants, lifetime = [Applicant("member", "bank", ceilings)], timedelta(days=20)
        rekeyed = enroll_applicants(
            self.deployment, applicants, lifetime, self.allowlist, self.members
        )
        roster = load_roster(self.operator)
        assert roster.members["bank"].row_ceilings == self.ceilings
        assert not self.allowlist.is_revoked(roster.members["bank"].create_identity())
        if is_published:
            self.members = roster.members
            self.backups.append((self.operator / ROSTER_FILE).read_bytes())
        return rekeyed

    def connect_member(self):
        identity = Credentials(self.bank).identity
        assert not self.allowlist.describe_refusal(identity), "a valid key is refused"
        if self.allowlist.is_new_key(identity):
            self.allowlist = self.allowlist.apply_changes([create_key_change(identity)])
        assert all(map(self.allowlist.describe_refusal, self.revoked_identities))

    def install_directory(self):
        shutil.rmtree(self.bank, ignore_errors=True)
        self.output.rename(self.bank)
        self.connect_member()

    def renew_automatically(self):
        with edit_roster(self.operator) as roster:
            roster.allowlist = roster.allowlist.merge_newer(self.allowlist)
        credentials = Credentials(self.bank)
        if request := prepare_renewal(credentials):
            certificate = sign_renewals(self.operator, {"bank": request})["bank"]
            assert install_certificate(credentials, certificate)
            self.connect_member()

    def renew_manually(self):
        assert not self.enroll_member(), "a valid key is replaced"
        if load_roster(self.operator).is_certified("bank"):
            shutil.copy(self.output / CERTIFICATE_FILE, self.bank)
            shutil.rmtree(self.output)
        self.connect_member()

    def change_ceilings(self):
        self.ceilings = self.step, self.step
        assert not self.enroll_member(self.ceilings, is_published=False), "a valid key is replaced"
        shutil.rmtree(self.output, ignore_errors=True)
        self.renew_manually()

    def replace_stolen_key(self):
        self.revoked_identities.append(Credentials(self.bank).identity)
        mark_revoked(self.operator, "member", "bank")
        changes = load_roster(self.operator).list_key_changes()
        self.allowlist = self.allowlist.apply_changes(changes)
        assert self.enroll_member(self.ceilings)
        self.install_directory()

    def restore_roster(self):
        (self.operator / ROSTER_FILE).write_bytes(self.random.choice(self.backups))


@pytest.mark.parametrize("sequence_type", [ReplicaSequence, MemberSequence])
@pytest.mark.parametrize("seed", range(10))
def test_sequence_keeps_exactly_the_valid_keys(tmp_path, sequence_type, seed):
    sequence = sequence_type(tmp_path, Random(seed))
    for action in sequence.random.choices(sequence.actions, k=STEP_COUNT):
        sequence.step += 1
        action()


def test_moved_replica_keeps_its_address_after_a_generation_without_it(tmp_path):
    deployment, address = tmp_path / "consortium", create_address(3)
    create_deployment(deployment, list(map(create_address, range(3))))
    applicant = Applicant("replica", "0", output_directory=tmp_path / "moved")
    enroll_applicants(deployment, [replace(applicant, replica_address=address)])
    for replica_ids in [0, 1, 2], [1, 2]:
        apply_generation(deployment / "operator", dict.fromkeys(replica_ids, "key"))
    enroll_applicants(deployment, [replace(applicant, output_directory=tmp_path / "replacement")])
    assert load_replica_config(tmp_path / "replacement").own_address == address


def test_departure_from_a_model_can_be_repeated_until_it_is_published(tmp_path):
    create_deployment(tmp_path, [create_address(0)])
    enroll_applicants(tmp_path, [Applicant("member", "bank")])
    applicants = [Applicant("member", "bank", former_model_name="default")]
    published = load_roster(tmp_path / "operator").members
    for _ in range(2):
        enroll_applicants(tmp_path, applicants, cluster_members=published)
    published = load_roster(tmp_path / "operator").members
    assert published["bank"].list_models() == {}
    with pytest.raises(ProvisioningError, match="is not enrolled for the model"):
        enroll_applicants(tmp_path, applicants, cluster_members=published)
