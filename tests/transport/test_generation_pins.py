"""A handshake moves the older pin, and connects only within one generation."""

import asyncio
import itertools
import json

import pytest
from msgspec.structs import replace

from fedauc.pki.authority import Authority, CertificateError
from fedauc.pki.authority_signatures import sign_generation
from fedauc.pki.certificates import Credentials
from fedauc.pki.generation_pin import PIN_FILE, format_key_digest, read_pin
from fedauc.replication.contract.generation import GenerationError, Voter, create_initial_generation
from fedauc.replication.generations.planning import plan_generation
from fedauc.transport.endpoints import TransportError
from tests.support import wait_until_async
from tests.transport.support import run_in_loop

INITIAL = create_initial_generation("test", {0: {}})
# "initial" < "first" < "second", and "initial" < "fork".
NAMES = "initial", "first", "second", "fork"


def create_child(network, parent, term=1, key_digest=None):
    voter = Voter(0, "voter", key_digest or format_key_digest(network.replica.identity))
    return sign_generation(network.authority, plan_generation(parent, term, [voter], ""))


@pytest.fixture
def generations(network):
    first = create_child(network, INITIAL)
    records = INITIAL, first, create_child(network, first), create_child(network, INITIAL, term=2)
    return dict(zip(NAMES, records, strict=True))


@pytest.mark.parametrize(("server_name", "client_name"), list(itertools.product(NAMES, NAMES)))
@run_in_loop
async def test_handshake_moves_only_a_superseded_pin(
    network, generations, server_name, client_name
):
    pairs = (network.replica, generations[server_name]), (network.member, generations[client_name])
    for credentials, generation in pairs:
        credentials.pin.observe_generation(generation)
    await network.serve()
    if server_name == client_name:
        await network.connect()
    else:
        for _ in range(2):  # A server serves only the generation in which it started.
            if network.member.pin.digest != generations[server_name].digest:
                with pytest.raises(TransportError, match="the generations differ"):
                    await network.connect()
        assert not network.served.connections and not network.dialed.connections
    for (credentials, own), (_, other) in pairs, pairs[::-1]:
        expected = other if other.is_newer_than(own) else own
        assert credentials.pin.digest == expected.digest
        assert Credentials(credentials.directory).pin.digest == expected.digest
        is_conflict = expected != other and not own.is_newer_than(other)
        assert list(credentials.pin.conflicts) == [other.digest] * is_conflict


@run_in_loop
async def test_record_near_the_size_limit_passes_the_handshake(network):
    digests = tuple(f"{index:032x}" for index in range(1800))
    generation = create_child(network, replace(INITIAL, superseded_digests=digests))
    network.member.pin.observe_generation(generation)
    await network.serve()
    with pytest.raises(TransportError):
        await network.connect()
    assert network.replica.pin.generation == generation


@pytest.mark.parametrize("fault", ["unsigned", "changed", "other authority"])
@run_in_loop
async def test_record_without_the_authoritys_signature_moves_no_pin(network, generations, fault):
    network.member.pin.generation = {
        "unsigned": replace(generations["first"], signature=b""),
        "changed": replace(generations["first"], archive_url="file:///other"),
        "other authority": sign_generation(Authority.create_root("test"), generations["first"]),
    }[fault]
    await network.serve()
    with pytest.raises(TransportError):
        await network.connect()
    assert network.replica.pin.generation is None and not network.served.connections


@run_in_loop
async def test_replica_key_that_the_generation_omits_neither_serves_nor_signs(network):
    generation = create_child(network, INITIAL, key_digest="other")
    for credentials in network.replica, network.member:
        credentials.pin.observe_generation(generation)
    await network.serve()
    with pytest.raises(TransportError, match="does not name this key of replica 0"):
        await network.connect()
    with pytest.raises(CertificateError, match="does not name this key of replica 0"):
        network.member.verify_key(b"key", network.replica.sign_key(b"key"))


@run_in_loop
async def test_task_restarts_when_another_thread_moves_the_pin(network, generations):
    pin, digests = network.member.pin, []

    async def run_until_second():
        digests.append(pin.digest)
        if pin.generation != generations["second"]:
            await asyncio.Event().wait()
        return "result"

    task = asyncio.create_task(pin.run_per_generation(run_until_second))
    for name in "first", "fork", "second":
        await wait_until_async(lambda: pin.digest in digests)
        await asyncio.to_thread(pin.observe_generation, generations[name])
    assert await task == "result"
    assert digests == [generations[name].digest for name in NAMES[:3]]


def test_outdated_process_never_moves_the_stored_pin_back(network, generations):
    outdated = Credentials(network.member.directory)
    network.member.pin.observe_generation(generations["second"])
    outdated.pin.observe_generation(generations["first"])
    assert read_pin(outdated.directory) == generations["second"]


def test_damaged_pin_file_is_named_and_does_not_stop_a_running_process(network, generations):
    network.member.pin.observe_generation(generations["first"])
    path = network.member.directory / PIN_FILE
    fields = json.loads(path.read_text())
    fields["generation"]["number"] += 1
    for text in "{", json.dumps(fields):
        path.write_text(text)
        network.member.pin.observe_file()
        assert network.member.pin.generation == generations["first"]
        with pytest.raises(GenerationError, match=f"{PIN_FILE}.*operator's copy"):
            Credentials(network.member.directory)
