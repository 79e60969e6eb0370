import asyncio
import itertools

from msgspec.structs import replace

from fedauc.protocol.member_messages import Receipt, Reply, RoundModel, Subscribe, Update
from fedauc.simulation.checker.events import Disconnected
from fedauc.simulation.members.deferred_recording import DeferredRecorder
from fedauc.simulation.recording import Recorder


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
