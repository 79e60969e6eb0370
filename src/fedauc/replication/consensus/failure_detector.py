"""The silence after which a leader or follower counts as failed. It adapts to the network.

A peer that is heard again after a long silence had not failed, so the timeout grows to twice that
silence. It falls again only after a long time without such silences, whatever commits meanwhile.

An overloaded link loses packets, and there a needless election repeats a long round. So the timeout
is at its maximum while this replica's link, or a peer's by its last heartbeat, is overloaded.
"""

MAX_BACKOFF = 4.0  # A failed leader is still replaced within 3 s.
RECOVERY_SECONDS = 30.0  # After this time without a long silence, the timeout is halved.


class FailureDetector:
    def __init__(self, base_timeout_seconds: float) -> None:
        self.is_overloaded = False  # The caller sets it from this machine's link.
        self.overloaded_peer_ids: set[int] = set()  # The caller clears it when the term changes.
        self._timeout_seconds = self._base_seconds = base_timeout_seconds
        self._heartbeats: dict[int, tuple[object, float]] = {}
        self._recovery_time = 0.0

    @property
    def timeout_seconds(self) -> float:
        is_loss_likely = self.is_overloaded or self.overloaded_peer_ids
        return MAX_BACKOFF * self._base_seconds if is_loss_likely else self._timeout_seconds

    def record_peer_overload(self, peer_id: int, is_overloaded: bool) -> None:
        self.overloaded_peer_ids.discard(peer_id)
        if is_overloaded:
            self.overloaded_peer_ids.add(peer_id)

    def record_heartbeat(self, peer_id: int, session: object, now: float) -> None:
        """A peer sends heartbeats without a pause for as long as its `session` stays the same."""
        previous_session, previous_time = self._heartbeats.get(peer_id, (None, now))
        self._heartbeats[peer_id] = session, now
        silence_seconds, max_seconds = now - previous_time, MAX_BACKOFF * self._base_seconds
        # A longer silence than the leader's quorum check can ever tolerate was an outage.
        if session == previous_session and (
            self._timeout_seconds / 4 < silence_seconds <= 2 * max_seconds
        ):
            required_seconds = min(2 * silence_seconds, 2 * self._timeout_seconds, max_seconds)
            self._timeout_seconds = max(self._timeout_seconds, required_seconds)
        elif now >= self._recovery_time:
            self._timeout_seconds = max(self._timeout_seconds / 2, self._base_seconds)
        else:
            return
        self._recovery_time = now + RECOVERY_SECONDS
