"""No history admits a revoked key or refuses a current one, and each rule is needed for that."""

import os

import pytest
from msgspec.structs import replace

from fedauc.coordinator.api.operator_api import OperatorApi
from fedauc.coordinator.peers.control_port import ControlPortFilter
from fedauc.deployment.key_selection import KeySelector
from fedauc.pki.allowlist import Allowlist, KeyEntry
from fedauc.rounds.policy.admission import Admission
from fedauc.rounds.state.records import KeyChanged
from tests.coordinator.key_history import check_history

MAX_MUTATION_SEED = 100


async def skip_operator_check(original, api, operator):
    api._coordinator.admission.present_certificate(operator)


async def confirm_at_the_append(original, api, request, operator):
    api._coordinator.propose_record(KeyChanged(request.revocations))


def list_tokens_in_renewal(original, selector, applicant, directory):
    selector._is_revoked = lambda encoded_key: False
    key = original(selector, applicant, directory)
    own_tokens = {key.renewed.key_token} if key.renewed else set()
    tokens = selector._list_replaced_tokens(applicant) - own_tokens
    return replace(key, renewed=None, replaced_tokens=tokens)


def keep_last_revocation(original, entry, token):
    if token in entry.revocation_tokens:
        return entry
    return replace(original(entry, token), revocation_tokens=frozenset([token]))


def retire_key_at_each_revocation(original, entry, token):
    return KeyEntry(0, entry.revocation_tokens | {token}, entry.retired_tokens | {entry.key_token})


# Each replacement receives the original method, and then the call's arguments.
MUTATIONS = {
    "no revocation check": (KeyEntry, "is_revoked", lambda *_: False),
    "only the last revocation counts": (KeyEntry, "add_revocation", keep_last_revocation),
    "late revocation retires the key": (KeyEntry, "add_revocation", retire_key_at_each_revocation),
    "no comparison": (KeyEntry, "is_replaced", lambda _, e, key: key.token in e.retired_tokens),
    "no swap": (KeyEntry, "swap_key", lambda _, entry, key: entry),
    "renewal lists a revocation": (KeySelector, "select_key", list_tokens_in_renewal),
    "renewal keeps a revoked key": (KeySelector, "_is_revoked", lambda *_: False),
    "roster ignores the cluster": (Allowlist, "merge_newer", lambda _, known, newer: known),
    "leader ignores appended entries": (Admission, "add_proposal", lambda *_: None),
    "no check of the operator": (OperatorApi, "_admit_operator", skip_operator_check),
    "confirmation before the commit": (OperatorApi, "_revoke_keys", confirm_at_the_append),
    "no check of the worker host": (ControlPortFilter, "_describe_refusal", lambda *_: ""),
}


@pytest.fixture(autouse=True)
def skip_fsync(monkeypatch):
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)


@pytest.mark.parametrize("seed", range(30))
def test_history_keeps_the_order_of_keys_and_revocations(tmp_path, seed):
    check_history(tmp_path, seed)


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_is_detected(tmp_path, monkeypatch, name):
    target, method_name, replacement = MUTATIONS[name]
    original = getattr(target, method_name)
    monkeypatch.setattr(target, method_name, lambda *arguments: replacement(original, *arguments))
    with pytest.raises(AssertionError):
        for seed in range(MAX_MUTATION_SEED):
            check_history(tmp_path, seed)
