import pytest

from fedauc.protocol.member_messages import Subscribe, Update
from fedauc.simulation.checker.events import HistoryError, SubscribeSent, read_events
from fedauc.simulation.checker.history import check_history
from fedauc.simulation.checker.payloads import PayloadFiles
from fedauc.simulation.recording import open_recorder


def test_events_and_payloads_are_read_back(tmp_path):
    path = tmp_path / "host.jsonl"
    with open_recorder(path, log_payloads=True) as recorder:
        recorder.record_sent("bank", 0, Update(1, 3, b"first"))
        recorder.record_sent("bank", 2, Subscribe((1, 4, False)))
        recorder.record_sent("bank", 2, Update(1, 4, b"second"), b"key")
    _, first, subscription, second = read_events(path)
    assert subscription == SubscribeSent(subscription.time, "bank", 2, (1, 4, False))
    assert second.mask_key == b"key".hex()
    payloads = [PayloadFiles(tmp_path).read_payload(event.payload) for event in (first, second)]
    assert payloads == [b"first", b"second"]


@pytest.mark.parametrize(
    "text", ['{"event":"MemberSt', '{"event":"RecordingStarted","time":0,"format_version":99}']
)
def test_torn_or_newer_history_is_refused(tmp_path, text):
    path = tmp_path / "history.jsonl"
    path.write_text(text)
    with pytest.raises(HistoryError):
        check_history(read_events(path), [])
