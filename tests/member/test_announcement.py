import pytest
import zstandard
from msgspec.structs import replace

from fedauc.protocol.compressed_spec import MAX_SPEC_BYTES, InvalidSpecError, decompress_spec
from fedauc.protocol.job import JobSpec
from fedauc.protocol.member_messages import Assignment, Reply
from fedauc.protocol.operator_messages import AnnounceJob
from tests.rounds.harness import FEATURE_SPEC, ManualMember, System


@pytest.mark.parametrize("case", ["same", "other_spec", "reconnection"])
def test_spec_is_sent_again_only_if_the_announcement_lacked_it(monkeypatch, case):
    system, sent_specs, receive_message = System(), [], ManualMember.receive_message
    member = system.members[0]

    def record_spec(self, link, message):
        if self is member and isinstance(message, Reply) and message.assignment:
            sent_specs.append(message.assignment.compressed_spec)
        receive_message(self, link, message)

    monkeypatch.setattr(ManualMember, "receive_message", record_spec)
    member.disconnect()
    member.connect()
    spec = (
        replace(FEATURE_SPEC, ignored_columns={"a": ""}) if case == "other_spec" else FEATURE_SPEC
    )
    system.coordinator.announce_job(AnnounceJob(spec=JobSpec(), feature_spec=spec, attempt_id="a"))
    system.run_until_idle()
    if case == "reconnection":
        member.disconnect()
        member.connect()
    system.start_job()
    assert list(map(bool, sent_specs)) == [case != "same"]
    assert decompress_spec(member.session.assignment.compressed_spec) == FEATURE_SPEC


def test_larger_members_get_the_announcement_earlier(monkeypatch):
    system, receivers = System([(50, 200), (90, 900), (5, 20), (60, 300), (70, 100)]), []

    def record_receiver(self, _, message):
        receivers.extend([self] * isinstance(message, Assignment))

    system.run_until_idle()
    monkeypatch.setattr(ManualMember, "receive_message", record_receiver)
    system.coordinator.announce_job(AnnounceJob("a", JobSpec(), FEATURE_SPEC))
    system.run_until_idle()
    worker_count = len(system.workers)
    for worker_index in range(worker_count):
        indexes = [item.index for item in receivers if item.index % worker_count == worker_index]
        assert indexes == [[0, 4, 2], [1, 3]][worker_index]


def test_oversized_spec_is_not_decompressed():
    with pytest.raises(InvalidSpecError, match="the limit is"):
        decompress_spec(zstandard.compress(bytes(MAX_SPEC_BYTES + 1)))
