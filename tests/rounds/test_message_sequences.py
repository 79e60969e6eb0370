"""Well-formed messages in any order, with any counts, never stop the other members' job."""

from contextlib import suppress
from random import Random

import numpy as np
import pytest

from fedauc.pki.identity import Identity
from fedauc.protocol import member_messages as messages
from fedauc.protocol.data_report import DataReport
from fedauc.rounds.worker.ingest import MemberLink, ProtocolError
from fedauc.training.contract.masked_payload import Masker
from fedauc.training.contract.payload import MAX_BATCH_ROWS, LocalUpdate
from tests.rounds.harness import System, create_roster
from tests.rounds.test_job_outcomes import get_outcomes

ROUND_COUNT = 4


def draw_update(random, length):
    sizes = [random.choice([0, 1, 31, 32, MAX_BATCH_ROWS]) for _ in range(2)]
    row_counts = [size and random.choice([size, 2**32 - 1]) for size in sizes]
    codes = [np.zeros(size and random.choice([1, size]), np.int16) for size in sizes]
    return LocalUpdate(row_counts, sizes, np.zeros((2, length), np.float32), codes)


def draw_messages(random, honest_member, length):
    """Return messages for the leader, and one for the helper that may contradict them."""
    model, key = honest_member.session.get_epoch_model(), honest_member.helper_key.public_key
    secret, update = random.randbytes(32), draw_update(random, length)
    job_id, version = (
        random.choice([value] * 6 + [0, value + 1, 1 << 62])
        for value in (model.job_id, model.version)
    )

    def mask_update(method, update):
        return method(Masker(key, 0, lambda size: secret), update, version, model.gradient_norms)

    helper_update = random.choice([update, draw_update(random, length)])
    payloads = [
        mask_update(Masker.mask_for_leader, update),
        mask_update(Masker.mask_for_helper, update)[0],
    ]
    choices = [messages.Update(job_id, version, payload, key) for payload in payloads] * 4
    choices += [
        messages.Subscribe(None, messages.UnansweredUpdate(job_id, version, bytes(16))),
        messages.Subscribe((job_id, version, random.random() < 0.5)),
        messages.Unsubscribe(),
        messages.Decline(job_id, "no file"),
        DataReport(job_id=job_id, row_counts=(version, version)),
    ]
    upload = mask_update(Masker.mask_for_helper, helper_update)[1]
    return random.choices(choices, k=2), messages.HelperUpload(version, upload, key)


@pytest.mark.parametrize("seed", range(20))
def test_job_finishes_whatever_one_member_tells_the_leader_and_the_helper(seed):
    random, system = Random(seed), System([(20, 200)] * 6)
    hostile_member, honest_member = system.members[:2]
    for ingest in system.peers[1].ingests:
        ingest.handle_coordinator_message(create_roster([hostile_member.name]))
    system.start_job(rounds=ROUND_COUNT)
    length = honest_member.compute_update().gradients.shape[1]
    while system.count_steps() < ROUND_COUNT:
        closed_count = system.count_rounds() + 1
        for _ in range(3):
            leader_messages, upload = draw_messages(random, honest_member, length)
            for ingests, sequence in (
                (system.ingests, [messages.Subscribe(None), *leader_messages]),
                (system.peers[1].ingests, [upload]),
            ):
                ingest = random.choice(ingests)
                ingest.add_link(
                    link := MemberLink(
                        Identity("member", hostile_member.name, 1, 0), [].append, [].append
                    )
                )
                with suppress(ProtocolError):
                    for message in sequence:
                        ingest.handle_member_message(link, message)
                        if random.random() < 0.7:
                            system.run_until_idle()
        system.send_updates(range(1, 6))
        system.run_until_idle(60)
        assert system.count_rounds() == closed_count
    assert system.get_status().job.state == "finished"
    assert {outcome.update_count for outcome in get_outcomes(system)[1:]} == {ROUND_COUNT}
