"""Mutated member messages are refused or answered. They never fail a job or raise elsewhere."""

from contextlib import suppress

import msgspec
from hypothesis import given, settings
from hypothesis import strategies as st

from fedauc.protocol.member_messages import decode_member_message, encode_message
from fedauc.rounds.worker.member_link import ProtocolError
from tests.rounds.harness import System

mutations = st.lists(
    st.tuples(st.integers(0, 400), st.binary(max_size=4), st.booleans()), max_size=4
)


@settings(derandomize=True, deadline=None, max_examples=150)
@given(st.lists(mutations, min_size=3, max_size=3))
def test_job_finishes_whatever_one_member_sends(mutations_by_round):
    system = System()
    system.start_job(rounds=3)
    sender = system.members[0]
    for round_mutations in mutations_by_round:
        model = system.members[1].session.get_epoch_model()
        data = bytearray(encode_message(sender.create_update(model)))
        for offset, replacement, keeps_length in round_mutations:
            data[offset : offset + (len(replacement) if keeps_length else 1)] = replacement
        with suppress(msgspec.DecodeError, UnicodeDecodeError, ProtocolError):
            sender.send(decode_member_message(data))
        system.send_updates(range(1, 6))
        system.run_until_idle(60)
    assert system.count_rounds() == 3
    for _ in range(3 - system.count_steps()):  # The sender's absence can defer a round.
        system.send_updates(range(1, 6))
        system.run_until_idle(60)
    assert system.get_status().job.state == "finished"
