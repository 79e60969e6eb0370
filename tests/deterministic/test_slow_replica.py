"""Which followers have the roles, on links with the production flow control."""

import random

import pytest

from testing.deterministic.overload import LimitedSystem

MEGABITS_PER_SECOND, MEMBER_COUNT = 100, 40


def start_job(seed, round_count):
    """Return the system after its third version, and that version's helper."""
    system = LimitedSystem(seed, MEGABITS_PER_SECOND, MEMBER_COUNT)
    system.start_job(round_count)
    return system, system.wait_for_version(3)[-1].masking.helper


def count_epochs(system):
    return len(system.cluster.epoch_ids)


@pytest.mark.parametrize("seed", [0, 1])
def test_helper_with_a_tenth_of_the_bandwidth_is_replaced_once(seed):
    system, slow_id = start_job(seed, 13)
    system.set_link_rate(slow_id, MEGABITS_PER_SECOND / 10)
    versions = system.wait_for_version(13)
    assert all(version.masking.helper != slow_id for version in versions[7:])
    assert count_epochs(system) == 2
    assert {version.leader for version in versions} == {system.leader.replica_id}
    assert [len(version.updates) for version in versions[-4:]] == [MEMBER_COUNT] * 4
    assert versions[-1].created_at - versions[-5].created_at < 4 * 0.8


def test_helper_stays_if_a_quarter_of_the_members_delay_their_uploads():
    system, _ = start_job(0, 10)
    for member in system.members[1::4]:  # Half of the helper's route.
        member.helper_delay_seconds = 3.0
    system.wait_for_version(10)
    assert count_epochs(system) == 1


def test_equally_slow_followers_exchange_the_role_once():
    system, _ = start_job(0, 14)
    for replica_id in system.cluster.hosts.keys() - {system.leader.replica_id}:
        system.set_link_rate(replica_id, MEGABITS_PER_SECOND / 10)
    system.wait_for_version(14)
    assert count_epochs(system) <= 2


@pytest.mark.parametrize("seed", [1, 3, 5, 7])
def test_nearest_of_five_replicas_have_the_roles(seed):
    positions = random.Random(seed).sample([0.0, 0.01, 0.03, 0.07, 0.15], 5)

    def get_round_trip(first_id, second_id):
        return abs(positions[first_id] - positions[second_id])

    system = LimitedSystem(seed, 1000, 6, get_round_trip)
    system.start_job(2)
    version = system.wait_for_version(2)[-1]
    leader_id, helper_id = version.leader, version.masking.helper
    trips = {id_: get_round_trip(leader_id, id_) for id_ in range(5) if id_ != leader_id}
    assert trips.pop(helper_id) < min(trips.values())
    paths = {id_: seconds + get_round_trip(id_, helper_id) for id_, seconds in trips.items()}
    assert paths[version.masking.screener] == pytest.approx(min(paths.values()))
