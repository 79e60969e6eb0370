import random

import pytest

from fedauc.pki.authority import Authority, generate_key, read_identity
from fedauc.pki.compatibility import is_certificate_listed, read_serials
from fedauc.pki.identity import Identity
from testing.credentials import list_cutoff_serials


@pytest.mark.parametrize("seed", range(5))
def test_union_of_cutoffs_covers_exactly_the_times_up_to_each_names_maximum(seed):
    generator, serials = random.Random(seed), set()
    names = [("member", "a"), ("member", "b"), ("operator", "a")]
    max_cutoffs = dict.fromkeys(names, -1)
    for bit_count in range(44):
        name = generator.choice(names)
        cutoff_ms = generator.choice([2**bit_count - 1, generator.getrandbits(bit_count)])
        serials.update(list_cutoff_serials(*name, cutoff_ms))
        max_cutoffs[name] = max(max_cutoffs[name], cutoff_ms)
        for other_name, limit in max_cutoffs.items():
            for time_ms in (0, max(limit, 0), limit + 1, generator.getrandbits(bit_count)):
                identity = Identity(*other_name, 1, 0, time_ms)
                assert is_certificate_listed(identity, serials) == (time_ms <= limit)


@pytest.mark.parametrize(
    ("serials", "is_expected"),
    [
        ([7], True),
        ([8], False),
        (list_cutoff_serials("member", "a", 1000), True),
        (list_cutoff_serials("member", "a", 999), False),
    ],
)
def test_renewals_are_revoked_exactly_if_their_first_certificate_is(serials, is_expected):
    authority, public_key = Authority.create_root("cluster"), generate_key().public_key()
    identity = Identity("member", "a", 7, 0, issue_time_ms=1000)
    for _ in range(3):
        assert is_certificate_listed(identity, set(serials)) == is_expected
        renewal = authority.issue_certificate("member", "a", public_key, renewed=identity)
        identity = read_identity(renewal)


@pytest.mark.parametrize("fault", ["truncated", "unreadable"])
def test_damaged_file_is_reported_and_kept(tmp_path, caplog, fault):
    path = tmp_path / "revocations.json"
    if fault == "unreadable":
        path.symlink_to(path.name)  # ELOOP, also for root.
    else:
        path.write_text("[1000")
    assert read_serials(tmp_path) == set()
    assert str(path) in caplog.text and list(tmp_path.iterdir()) == [path]
