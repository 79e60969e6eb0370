"""Masked rounds on a `System`, whose sums are compared with the plain updates."""

import numpy as np

from fedauc.masking.plan import SumPlan
from fedauc.member.session import MemberSession
from fedauc.rounds.messages.role_messages import ScreenGroups
from fedauc.screening.settings import ScreeningSettings

ROW_COUNTS = [(50, 200), (1, 200), (7, 300), (20, 200), (12, 0), (300, 20), (400, 900), (0, 500)]
ALL_MEMBERS = list(range(len(ROW_COUNTS)))
UNSCREENED = ScreeningSettings(enabled=False)


def run_for(system, seconds):
    for _ in range(round(seconds / 0.125)):
        system.run_until_idle(0.125)


def run_checked_round(system, expected_members=ALL_MEMBERS):
    """Send every due update, and compare the version with the unmasked gradients."""
    gradients = [system.members[index].compute_update().gradients for index in expected_members]
    version = system.coordinator.get_model().state.version
    system.send_updates([member.index for member in system.members if member.session.get_task()])
    record = system.list_records()[version]
    assert [update.member_index for update in record.updates] == expected_members
    row_counts = np.array(ROW_COUNTS)[expected_members]
    expected = np.einsum("ic,icp->cp", row_counts / row_counts.sum(axis=0), gradients).ravel()
    actual = np.frombuffer(record.snapshot.aggregate, np.float32)
    assert np.linalg.norm(actual - expected) < 2e-3 * np.linalg.norm(expected)
    return record


def restart_member(system):
    member = system.members[1]
    member.disconnect()
    member.session = MemberSession(
        lambda _, message: member.send(message), **system.session_options
    )


USUAL_ROUTES = [0, 1] * 4


def list_routes(system):
    requests = [item for item in system.peers[2].received if isinstance(item, ScreenGroups)]
    return SumPlan(requests[-1].request.plan).routes.tolist()
