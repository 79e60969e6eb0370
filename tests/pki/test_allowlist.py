"""Orders of changes that random histories rarely reach."""

from itertools import permutations
from random import Random

import pytest

from fedauc.pki.allowlist import NO_KEY, Allowlist, KeyChange, create_key_change
from fedauc.pki.identity import Identity


def create_key(token, *earlier_tokens):
    tokens = (NO_KEY, *earlier_tokens) if earlier_tokens else ()
    return Identity("member", "bank", token, 0, replaced_tokens=tokens, key_token=token)


def create_revocation(token):
    return KeyChange("member", "bank", token)


def test_late_revocation_does_not_undo_a_newer_one():
    key = create_key(2, 1)
    for changes in permutations(
        [create_revocation(1), create_key_change(key), create_revocation(3)]
    ):
        assert Allowlist().apply_changes(changes).is_revoked(key)


def test_every_order_of_one_rosters_changes_admits_only_its_newest_key():
    keys = [create_key(token, *range(1, token)) for token in (1, 3, 5, 6)]
    changes = [create_revocation(2), create_revocation(4), *map(create_key_change, keys[1:])]
    for order in permutations(changes):
        for copy_count in (1, 2):
            allowlist = Allowlist().apply_changes(order * copy_count)
            assert [key for key in keys if not allowlist.describe_refusal(key)] == keys[-1:]


def test_earlier_key_does_not_return_with_a_certificate_that_lists_every_token():
    """An authority that has lost its roster takes an old signing request for a new key."""
    for change in (create_revocation(3), create_key_change(create_key(3, 1, 2))):
        allowlist = Allowlist().apply_changes([create_key_change(create_key(2, 1)), change])
        assert allowlist.describe_refusal(create_key(2, 1, 3))


def test_change_affects_only_its_role_and_name_and_not_the_earlier_list():
    earlier = Allowlist().apply_changes([KeyChange("member", "other", 1)])
    later = earlier.apply_changes([create_revocation(2)])
    assert later.is_revoked(create_key(9)) and not earlier.is_revoked(create_key(9))
    assert not later.is_revoked(Identity("operator", "bank", 9, 0))


@pytest.mark.parametrize("seed", range(200))
def test_listed_changes_restore_every_refusal_from_any_earlier_list(seed):
    random, keys, allowlists = Random(seed), [], [Allowlist()]
    for token in range(1, 10):
        if random.random() < 0.3:
            change = create_revocation(token)
        else:  # An outdated authority lists only some tokens.
            keys.append(create_key(token, *range(1, random.choice([token, token, 1, token // 2]))))
            change = create_key_change(keys[-1])
        is_logged = change.replaced_tokens or not keys or keys[-1].key_token != token
        if is_logged and random.random() < 0.8:
            allowlists.append(allowlists[-1].apply_changes([change]))
    newest = allowlists[-1]
    assert not any(map(newest.is_changed_by, newest.list_changes()))
    for earlier in allowlists:
        restored = earlier.apply_changes(filter(earlier.is_changed_by, newest.list_changes()))
        for key in keys:
            assert restored.describe_refusal(key) == newest.describe_refusal(key)
