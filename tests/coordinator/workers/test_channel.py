from itertools import pairwise

from hypothesis import given, settings
from hypothesis import strategies as st

from fedauc.coordinator.workers.channel import Channel
from fedauc.transport.frames import encode_header


@settings(derandomize=True, deadline=None)
@given(st.lists(st.binary(max_size=40)), st.lists(st.integers(0, 400)))
def test_frames_survive_any_split_of_the_stream(frames, split_offsets):
    stream = b"".join(encode_header(0, len(frame)) + frame for frame in frames)
    received = []
    channel = Channel(received.extend, on_close=None)
    for start, end in pairwise([0, *sorted(split_offsets), None]):
        channel.data_received(stream[start:end])
    assert [bytes(frame) for frame in received] == frames
