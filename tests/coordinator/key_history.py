"""A seeded history of enrollments and revocations, on the real authority and the real leader.

The checker orders keys and revocations by the step that created them, which the system cannot see.
"""

import asyncio
import shutil
from contextlib import suppress
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec

from fedauc.client.operator.key_changes import create_roster_request, store_allowlist
from fedauc.coordinator.api.operator_api import OperatorApi
from fedauc.coordinator.peers.control_port import ControlPortFilter
from fedauc.deployment.applicants import Applicant, ProvisioningError, get_output_directory
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import create_deployment, enroll_applicants
from fedauc.deployment.roster import load_roster, mark_revoked
from fedauc.pki.allowlist import NO_KEY, Allowlist, create_revocation
from fedauc.pki.authority import read_identity
from fedauc.pki.certificates import read_certificate
from fedauc.pki.identity import Identity
from fedauc.protocol import operator_messages as api
from fedauc.rounds.state.records import KeyChanged, decode_record
from fedauc.rounds.worker.member_link import MemberLink, ProtocolError
from fedauc.transport.endpoints import RefusedError
from testing.credentials import shift_wall_clock
from tests.rounds.harness import System

AUTHORITY = Identity("operator", "authority", 1, 0)
NAME = "0.a"  # Valid for each role.
STEP_COUNT = 40


class KeyHistory:
    def __init__(self, root_directory, seed):
        self.random, self.role = Random(seed), ("member", "operator", "worker")[seed % 3]
        self.root_directory, self.deployment = root_directory, root_directory / "deployment"
        self.roster_path = self.deployment / "operator" / "roster.json"
        create_deployment(self.deployment, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
        self.system = System(row_counts=[])
        self.step, self.certificates, self.requests, self.backups = 0, [], [], []
        self.creation_steps = {NO_KEY: 0}  # By the token of a key or a revocation.
        self.known_tokens = set()  # Of the keys and revocations that the roster has learned.
        self.earlier_tokens = {}  # By key token: `known_tokens` at its first certificate.
        self.authors, self.confirmed_tokens = {}, set()
        self.start_leader()

    async def run_steps(self):
        weights = {
            self.enroll_name: 6,
            self.connect_certificate: 6,
            self.revoke_as_authority: 2,
            self.revoke_as_operator: 2,
            self.publish_revocations: 1,
            self.repeat_request: 1,
            self.restore_roster: 3,
            self.toggle_majority: 2,
            self.replace_leader: 1,
        }
        actions = self.random.choices(list(weights), list(weights.values()), k=STEP_COUNT)
        for action in [self.enroll_name, *actions]:
            self.step += 1
            self.backups.append((self.roster_path.read_bytes(), set(self.known_tokens)))
            with shift_wall_clock(self.random.choice([-9 * 3600, -600, 0, 600, 9 * 3600])):
                await action()
            await self.deliver_messages()
            self.check_invariants()

    def start_leader(self):
        system = self.system
        arguments = system.coordinator, None, system.log, system.engine, None, None
        self.api = OperatorApi(*arguments, lambda: None)
        peers = SimpleNamespace(handlers={}, peer_ids=[])
        self.port_filter = ControlPortFilter(system.coordinator, peers, lambda: None)

    async def deliver_messages(self):
        for _ in range(8):
            await asyncio.sleep(0)
            while self.system.log.reads:  # Heartbeats confirm reads while entries wait.
                self.system.log.reads.pop()()
            self.system.run_until_idle()
            self.api.leader_log.wake_waiters()

    async def send_request(self, author, request):
        """Return the response, or None if it waits for a commit."""

        def handle_response(data):
            responses.append(msgspec.msgpack.decode(data, type=api.Response))
            if responses[0].outcome == "ok" and isinstance(request, api.Revoke):
                revocations = [item for item in request.revocations if item.is_revocation]
                self.confirmed_tokens.update(item.token for item in revocations)

        responses = []
        connection = SimpleNamespace(identity=author, is_open=True, send=handle_response)
        self.api.handle_message(connection, msgspec.msgpack.encode(api.Call(1, request)))
        await self.deliver_messages()
        return responses[0] if responses else None

    def list_changes(self, is_committed=False):
        log = self.system.log
        records = map(decode_record, log.entries[: log.commit_index if is_committed else None])
        return [item for r in records if isinstance(r, KeyChanged) for item in r.changes]

    def learn_committed_tokens(self):
        for change in self.list_changes(is_committed=True):
            self.known_tokens.update([change.token] if change.token else change.replaced_tokens)

    def is_admitted(self, identity):
        return not self.system.coordinator.admission.get_allowlist().describe_refusal(identity)

    async def enroll_name(self):
        random, allowlist = self.random, None
        if random.random() < 0.5:
            allowlist = self.system.coordinator.state.allowlist
        output_directory = random.choice([None, self.root_directory / str(self.step)])
        applicant = Applicant(self.role, NAME, None, None, output_directory, ("127.0.0.1", 9))
        directory = get_output_directory(self.deployment, applicant)
        try:
            enroll_applicants(self.deployment, [applicant], cluster_allowlist=allowlist)
        except ProvisioningError as error:
            assert "delete this file to certify the newer key" in str(error)
            (directory / "key.pem").unlink()
            enroll_applicants(self.deployment, [applicant], cluster_allowlist=allowlist)
        if allowlist is not None:
            self.learn_committed_tokens()
        roster = load_roster(self.roster_path.parent)
        if self.role == "member" and not roster.is_certified(NAME):
            token = roster.allowlist.get_entry(self.role, NAME).key_token
            kept = next(item for item in self.certificates if item.key_token == token)
            assert not roster.allowlist.describe_refusal(kept), "a refused key is kept"
            return
        identity = read_identity(read_certificate(directory / "certificate.pem"))
        if allowlist is not None and self.list_changes() == self.list_changes(is_committed=True):
            assert self.is_admitted(identity), "an enrollment with the cluster is refused"
        self.certificates.append(identity)
        self.creation_steps.setdefault(identity.key_token, self.step)
        self.earlier_tokens.setdefault(identity.key_token, set(self.known_tokens))
        self.known_tokens.add(identity.key_token)
        if random.random() < 0.3:  # The directory is moved to its machine.
            shutil.rmtree(directory)

    async def connect_certificate(self):
        identity = self.random.choice([*self.certificates, *self.certificates[-2:] * 5])
        is_expected, is_accepted = self.is_admitted(identity), False
        with suppress(ProtocolError, RefusedError):
            if self.role == "operator":
                response = await self.send_request(identity, api.ListJobs())
                assert response, "an operator's new key waits for a commit"
                if response.outcome != "ok":
                    raise RefusedError
            elif self.role == "member":
                self.system.workers[0].add_link(link := MemberLink(identity, Mock(), Mock()))
                self.system.workers[0].remove_link(link)
            else:
                self.port_filter.admit_connection(Mock(identity=identity))
                self.port_filter.report_host_keys()
            is_accepted = True
        await self.deliver_messages()
        assert is_accepted == is_expected, "a port does not apply the allowlist"
        if is_accepted and self.earlier_tokens[identity.key_token]:
            admitted_keys = {item.key_token for item in self.certificates if self.is_admitted(item)}
            step = self.creation_steps[identity.key_token]
            assert min(map(self.creation_steps.get, admitted_keys)) == step, "an older key remains"

    async def revoke_as_authority(self):
        earlier = load_roster(self.roster_path.parent).allowlist.list_revocations()
        mark_revoked(self.roster_path.parent, self.role, NAME)
        revocations = load_roster(self.roster_path.parent).allowlist.list_revocations()
        (revocation,) = set(revocations) - set(earlier)
        self.creation_steps[revocation.token] = self.step
        self.known_tokens.add(revocation.token)
        if self.random.random() < 0.6:  # Otherwise the cluster is unreachable.
            await self.publish_revocations()

    async def publish_revocations(self):
        request = create_roster_request(self.roster_path.parent)
        # The tokens are random, so their order must not decide the history.
        request.revocations.sort(key=lambda item: self.creation_steps[item.token])
        self.random.shuffle(request.revocations)
        self.requests.append((AUTHORITY, request))
        response = await self.send_request(AUTHORITY, request)
        if response and response.outcome == "ok":
            allowlist = msgspec.msgpack.decode(response.body, type=Allowlist)
            await store_allowlist(self.roster_path.parent, allowlist)
            self.learn_committed_tokens()

    async def revoke_as_operator(self):
        author = Identity("operator", "second", 2, 0)
        if self.role == "operator":  # The author may be revoked.
            author = self.random.choice([author, *self.certificates[-3:]])
        revocation = create_revocation(self.role, NAME)
        self.creation_steps[revocation.token], self.authors[revocation.token] = self.step, author
        self.requests.append((author, api.Revoke([], [revocation])))
        if self.random.random() < 0.7:  # Otherwise the network delays the request.
            await self.send_request(*self.requests[-1])

    async def repeat_request(self):
        if self.requests:
            await self.send_request(*self.random.choice(self.requests))

    async def restore_roster(self):
        data, known_tokens = self.random.choice(self.backups)
        self.roster_path.write_bytes(data)
        self.known_tokens = set(known_tokens)

    async def toggle_majority(self):
        self.system.log.has_majority = not self.system.log.has_majority

    async def replace_leader(self):
        log = self.system.log
        for task in list(self.api._tasks):
            task.cancel()
        log.commit_index = self.random.randint(log.commit_index, len(log.entries))
        log.has_majority = True
        self.system.restart()
        self.start_leader()

    def check_invariants(self):
        steps, changes = self.creation_steps, self.list_changes()
        committed_tokens = {item.token for item in self.list_changes(is_committed=True)}
        assert self.confirmed_tokens <= committed_tokens, "a confirmed revocation is not committed"
        revocations = list(dict.fromkeys(item.token for item in changes if item.is_revocation))
        keys = [item.token for item in changes if item.token and not item.is_revocation]
        for index, token in enumerate(revocations):
            if (author := self.authors.get(token)) and author.name == NAME:
                is_valid = all(steps[t] < steps[author.key_token] for t in revocations[:index])
                assert is_valid, "the log has an entry of a revoked operator"
        for identity in self.certificates:
            key, is_admitted = identity.key_token, self.is_admitted(identity)
            if any(steps[token] > steps[key] for token in revocations):
                assert not is_admitted, "a revoked key is admitted"
            if any(key in self.earlier_tokens[token] for token in keys):
                assert not is_admitted, "a replaced key is admitted"
            if {*revocations, *keys} <= {key, *self.earlier_tokens[key]}:
                assert is_admitted, "a key is refused although its roster knew every change"


def check_history(root_directory, seed):
    asyncio.run(KeyHistory(root_directory / f"seed-{seed}", seed).run_steps())
