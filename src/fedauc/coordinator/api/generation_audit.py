"""Puts each generation into the audit trail, because the state reads its own record as empty."""

import time

from msgspec import UNSET

from fedauc.protocol.audit import Author
from fedauc.replication.contract.generation import Generation
from fedauc.rounds.replica.coordinator import Coordinator
from fedauc.rounds.state.records import EventAudited


class GenerationAudit:
    def __init__(self, coordinator: Coordinator, generation: Generation) -> None:
        self._coordinator, self._generation = coordinator, generation
        self._checked_term = 0

    def propose_event(self, generation_index: int) -> None:
        """Call this after each `Coordinator.advance_state`. It acts once per serving term."""
        coordinator, generation = self._coordinator, self._generation
        if coordinator.serving_term == self._checked_term or not coordinator.is_serving():
            return
        self._checked_term, state = coordinator.serving_term, coordinator.state
        if generation_index <= state.reconfiguration_index:
            return
        subjects = [f"generation {generation.number}"]
        subjects += [f"replica {replica_id}" for replica_id in generation.replica_ids]
        subjects += ["archive"] * bool(generation.archive_url) + ["forced"] * generation.is_forced
        # A generation that has committed versions began under an earlier release.
        is_new = all(model.version_index < generation_index for model in state.models.values())
        author = Author("authority", "authority", 0, time.time()) if is_new else UNSET
        coordinator.propose_record(EventAudited("reconfigure", subjects, author=author))
