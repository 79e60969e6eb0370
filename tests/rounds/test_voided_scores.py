"""A round whose fraud scores are voided must not skip the check on the members' rows."""

import pytest
from msgspec.structs import replace

from tests.rounds.harness import System
from tests.rounds.test_promotion import start_job

ROUND_COUNT = 12


@pytest.mark.parametrize(
    ("voided_count", "objection"),
    [
        (0, "on the members' rows"),
        (1, "on the members' rows"),
        (3, "on the members' rows"),
        (5, "lack the members' scores"),
    ],
)
def test_model_that_only_fits_the_table_is_not_promoted(voided_count, objection):
    system = System([(4, 200)] * 15)  # All fraud scores are in one group.
    start_job(system, rounds=ROUND_COUNT)
    for round_index in range(ROUND_COUNT):
        if round_index == ROUND_COUNT - 6:
            for member in system.members:
                replace_fraud_scores(member)
        if round_index == ROUND_COUNT - voided_count:
            system.members[0].change_update = falsify_histogram
        system.send_updates()
    promotion = system.get_status().job.promotion
    assert not promotion.is_promoted
    assert objection in promotion.reason


def replace_fraud_scores(member):
    """Make the member's fraud rows score below its legitimate rows."""
    compute_update = member.compute_update

    def compute_changed_update():
        update = compute_update()
        update.score_codes = update.score_codes[1][:4], update.score_codes[1]
        return update

    member.compute_update = compute_changed_update


def falsify_histogram(update):
    payload = bytearray(update.payload)
    payload[-2] ^= 1
    payload[-1] = (payload[-1] + update.payload[-2] - payload[-2]) % 256
    return replace(update, payload=bytes(payload))
