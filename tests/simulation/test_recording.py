import asyncio
import itertools

import pytest
from msgspec.structs import replace

from fedauc.protocol.member_messages import Receipt, Reply, RoundModel, Subscribe, Update
from fedauc.simulation.checker.events import Disconnected, HistoryError, SubscribeSent, read_events
from fedauc.simulation.checker.history import check_history
from fedauc.simulation.checker.payloads import PayloadFiles
from fedauc.simulation.members.deferred_recording import DeferredRecorder
from fedauc.simulation.recording import Recorder, open_recorder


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


def record_traffic(recorder):
    update = Update(1, 0, b"payload")
    recorder.record_sent("bank", 0, update)
    recorder.emit(Disconnected(recorder.get_time(), "bank", 0))
    recorder.record_sent("bank", 1, Subscribe(None))
    reply = Reply(
        Receipt(1, 0, "accepted", b"digest"), None, RoundModel(1, 1, b"new", b"old", b"x")
    )
    recorder.record_reply("bank", 1, reply, False)


def test_deferred_events_equal_immediate_ones_and_are_written_when_idle():
    expected, events = [], []
    record_traffic(Recorder(expected.append, itertools.count().__next__))
    ticks = itertools.count()

    async def record_and_wait():
        record_traffic(DeferredRecorder(Recorder(events.append, ticks.__next__)))
        assert len(events) == 1
        while len(events) < len(expected):
            await asyncio.sleep(0.001)

    asyncio.run(asyncio.wait_for(record_and_wait(), 60))
    assert [replace(event, time=0) for event in events] == [
        replace(event, time=0) for event in expected
    ]
    assert events[:3] == expected[:3]
    assert [event.time for event in events] == sorted(event.time for event in events)
