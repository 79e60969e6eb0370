import random

import msgspec
import pytest

from fedauc.pki import cutoffs
from fedauc.pki.authority import Authority, generate_key, read_identity
from fedauc.pki.identity import Identity


@pytest.mark.parametrize("seed", range(5))
def test_union_of_cutoffs_covers_exactly_the_times_up_to_each_names_maximum(seed):
    generator, serials = random.Random(seed), set()
    names = [("member", "a"), ("member", "b"), ("operator", "a")]
    max_cutoffs = dict.fromkeys(names, -1)
    for bit_count in range(cutoffs.TIME_BITS):
        key = generator.choice(names)
        cutoff_ms = generator.choice([2**bit_count - 1, generator.getrandbits(bit_count)])
        added_serials = cutoffs.list_cutoff_serials(*key, cutoff_ms)
        assert all(-(2**63) <= serial < 0 for serial in added_serials)
        serials.update(added_serials)
        max_cutoffs[key] = max(max_cutoffs[key], cutoff_ms)
        for other_key, limit in max_cutoffs.items():
            selected = cutoffs.select_range_serials(*other_key, added_serials)
            assert selected == (added_serials if other_key == key else [])
            for time_ms in (0, max(limit, 0), limit + 1, generator.getrandbits(bit_count)):
                assert cutoffs.is_time_revoked(*other_key, time_ms, serials) == (time_ms <= limit)
                expected = max(time_ms, limit + 1)
                assert cutoffs.find_unrevoked_time(*other_key, time_ms, serials) == expected


def test_every_cutoff_covers_a_certificate_without_an_issue_time():
    authority, public_key = Authority.create_root("cluster"), generate_key().public_key()
    certificate = authority.issue_certificate("replica", "0", public_key, host="localhost")
    fields = {"role": "replica", "name": "0", "serial": 1, "expires_at": 0}
    for identity in (read_identity(certificate), msgspec.convert(fields, Identity)):
        assert identity.is_revoked(cutoffs.list_cutoff_serials("replica", "0", 0))
