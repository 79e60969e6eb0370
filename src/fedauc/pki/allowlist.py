"""A key is admitted only if its certificate proves that it is newer than its name's revocations.

Each key and each revocation has an unpredictable *token*. A key's first certificate lists the
tokens of its name that the authority knew, and every renewal copies that list. A certificate can
therefore list a token only if its key was certified after that token existed, whatever the clocks.

- A revocation adds its token to the name's entry. A certificate must list all of these.
- A key becomes its name's only key by compare-and-swap: it must list the current key's token.
- A name's first key lists nothing and needs no entry. Nor does a key of a release before 0.5.0.
- A retired key never returns, so an authority that has forgotten it does not certify it again.

Applying a change again has no effect, so `list_changes` can be sent again at any later time.
"""

import secrets
from collections.abc import Iterable
from typing import Self

import msgspec
from msgspec.structs import replace

from fedauc.pki.compatibility import is_certificate_listed
from fedauc.pki.identity import Identity, Role

NO_KEY = 0  # The key token of a name before its first change, and after a revocation.


class KeyChange(msgspec.Struct, frozen=True, omit_defaults=True):
    """A revocation, or with `replaced_tokens` a new key. The token `NO_KEY` only retires those."""

    role: Role
    name: str
    token: int
    replaced_tokens: tuple[int, ...] = ()

    @property
    def is_revocation(self) -> bool:
        return not self.replaced_tokens


class KeyEntry(msgspec.Struct, frozen=True, omit_defaults=True):
    key_token: int = NO_KEY
    revocation_tokens: frozenset[int] = frozenset()
    # Replaced and revoked keys, and every token that an admitted key listed.
    retired_tokens: frozenset[int] = frozenset()

    def list_tokens(self) -> set[int]:
        return {self.key_token, *self.revocation_tokens, *self.retired_tokens} - {NO_KEY}

    def is_revoked(self, key: KeyChange) -> bool:
        return not self.revocation_tokens.issubset(key.replaced_tokens)

    def is_replaced(self, key: KeyChange) -> bool:
        expected_tokens = (NO_KEY, key.token, *key.replaced_tokens)
        return key.token in self.retired_tokens or self.key_token not in expected_tokens

    def add_revocation(self, token: int) -> "KeyEntry":
        revocation_tokens = self.revocation_tokens | {token}
        if token in self.list_tokens():  # The current key is newer than this revocation.
            return replace(self, revocation_tokens=revocation_tokens)
        return KeyEntry(
            NO_KEY, revocation_tokens, self.retired_tokens | {self.key_token} - {NO_KEY}
        )

    def swap_key(self, key: KeyChange) -> "KeyEntry":
        if self.is_revoked(key) or self.is_replaced(key):
            return self
        retired_tokens = self.retired_tokens.union(key.replaced_tokens) - {NO_KEY}
        return KeyEntry(key.token, self.revocation_tokens, retired_tokens)

    def apply_change(self, change: KeyChange) -> "KeyEntry":
        if change.is_revocation:
            return self.add_revocation(change.token)
        if change.token != NO_KEY:
            return self.swap_key(change)
        retired_tokens = self.retired_tokens.union(change.replaced_tokens) - {NO_KEY}
        return replace(self, retired_tokens=retired_tokens)

    def list_changes(self, role: Role, name: str) -> list[KeyChange]:
        changes = [KeyChange(role, name, token) for token in sorted(self.revocation_tokens)]
        if retired_keys := self.retired_tokens - self.revocation_tokens:
            changes.append(KeyChange(role, name, NO_KEY, tuple(sorted(retired_keys))))
        if self.key_token != NO_KEY:
            replaced_tokens = NO_KEY, *sorted(self.retired_tokens)
            changes.append(KeyChange(role, name, self.key_token, replaced_tokens))
        return changes


class Allowlist(msgspec.Struct, frozen=True, omit_defaults=True):
    """The keys of members, operators and worker hosts."""

    entries: dict[Role, dict[str, KeyEntry]] = {}  # By role and name.
    revoked_serials: frozenset[int] = frozenset()  # See `compatibility`.

    def get_entry(self, role: Role, name: str) -> KeyEntry:
        return self.entries.get(role, {}).get(name) or KeyEntry()

    def is_revoked(self, identity: Identity) -> bool:
        entry, key = self.get_entry(identity.role, identity.name), create_key_change(identity)
        return entry.is_revoked(key) or is_certificate_listed(identity, self.revoked_serials)

    def describe_refusal(self, identity: Identity) -> str:
        """Return why the certificate is refused, or "" if it is admitted."""
        if self.is_revoked(identity):
            return describe_revocation(identity)
        if self.get_entry(identity.role, identity.name).is_replaced(create_key_change(identity)):
            return f"{describe_revocation(identity)}, because another key has replaced its key"
        return ""

    def is_new_key(self, identity: Identity) -> bool:
        """Return whether the certificate is admitted, but has not yet replaced the earlier keys."""
        return (
            bool(identity.replaced_tokens)
            and self.get_entry(identity.role, identity.name).key_token != identity.key_token
            and not self.describe_refusal(identity)
        )

    def list_revocations(self) -> list[KeyChange]:
        return [
            KeyChange(role, name, token)
            for role, entries in self.entries.items()
            for name, entry in entries.items()
            for token in sorted(entry.revocation_tokens)
        ]

    def list_changes(self) -> list[KeyChange]:
        """Return changes that make another list refuse each key that this one knows as refused."""
        return [
            change
            for role, entries in self.entries.items()
            for name, entry in entries.items()
            for change in entry.list_changes(role, name)
        ]

    def is_changed_by(self, change: KeyChange) -> bool:
        entry = self.get_entry(change.role, change.name)
        return entry.apply_change(change) != entry

    def has_revocation(self, revocation: KeyChange) -> bool:
        entry = self.get_entry(revocation.role, revocation.name)
        return revocation.token in entry.revocation_tokens

    def apply_changes(self, changes: Iterable[KeyChange]) -> Self:
        result = self._copy_entries()
        for change in changes:
            entry = result.get_entry(change.role, change.name)
            result.entries.setdefault(change.role, {})[change.name] = entry.apply_change(change)
        return result

    def add_serials(self, serials: Iterable[int]) -> Self:
        return replace(self, revoked_serials=self.revoked_serials.union(serials))

    def merge_newer(self, newer: Self) -> Self:
        """Return what both know. After a restore, `newer` can lack changes that this list has."""
        result = self._copy_entries().add_serials(newer.revoked_serials)
        for role, entries in newer.entries.items():
            for name, entry in entries.items():
                known = self.get_entry(role, name)
                result.entries.setdefault(role, {})[name] = KeyEntry(
                    entry.key_token,
                    entry.revocation_tokens | known.revocation_tokens,
                    entry.retired_tokens | known.retired_tokens,
                )
        return result

    def _copy_entries(self) -> Self:
        return replace(self, entries={role: dict(names) for role, names in self.entries.items()})


def create_revocation(role: Role, name: str) -> KeyChange:
    """Return a change that covers every key that has been certified for the name so far."""
    return KeyChange(role, name, 1 + secrets.randbelow(2**63 - 1))


def create_key_change(identity: Identity) -> KeyChange:
    return KeyChange(identity.role, identity.name, identity.key_token, identity.replaced_tokens)


def describe_revocation(identity: Identity) -> str:
    return f"the certificate of {identity.role} {identity.name!r} is revoked"
