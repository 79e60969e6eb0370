"""The timeouts and intervals on which several modules or processes must agree.

A duration that only one module depends on stays in that module. A job's are in `JobSpec`.
"""

from dataclasses import dataclass


@dataclass(slots=True)
class Timeouts:
    ping_interval_seconds: float = 1.5
    silence_seconds: float = 30.0
    # For the control port, and for a member's connection whose work another one takes over.
    short_silence_seconds: float = 4.5
    # A replica whose event loop blocks for longer sends no more heartbeats.
    max_busy_seconds: float = 2.0
    stall_seconds: float = 4.0  # A disk write or a commit that takes longer counts as blocked.
    # Of the reports of workers, worker hosts and replicas about themselves and their members.
    health_interval_seconds: float = 0.25

    handshake_seconds: float = 20.0
    # After this silence in a handshake, a client probes the server with the second timeout.
    handshake_silence_seconds: float = 4.0
    probe_seconds: float = 1.0
    eviction_age_seconds: float = 3.0  # Of an unauthenticated connection, if a listener is full.

    progress_wait_seconds: float = 0.5  # The leader holds a `GetProgress` for this long at most.
    # After this long without a response, a client probes the other replicas for a new leader.
    hedge_seconds: float = 0.6
    status_seconds: float = 2.0

    # The leader keeps a staged job for this long, and a member the rows of an announced job.
    staging_seconds: float = 6 * 3600.0

    dashboard_connection_seconds: float = 15.0
    peer_status_seconds: float = 1.5
    read_budget_seconds: float = 1.0  # A dashboard view has one for versions, one for the report.

    def __post_init__(self) -> None:
        # A stalled connection is dialed again before it is closed.
        assert 2 * self.ping_interval_seconds < self.short_silence_seconds < self.silence_seconds
        # A replica that still sends heartbeats loses neither its connections nor its followers.
        assert self.ping_interval_seconds + self.max_busy_seconds < self.short_silence_seconds
        assert self.max_busy_seconds < self.stall_seconds
        # A full listener frees a slot before the slot's own timeout does.
        assert self.eviction_age_seconds < self.dashboard_connection_seconds
        assert self.eviction_age_seconds < self.handshake_seconds
        # A held request does not look like a failed leader.
        assert self.progress_wait_seconds < self.hedge_seconds
        view_seconds = self.peer_status_seconds + 2 * self.read_budget_seconds
        assert view_seconds < self.dashboard_connection_seconds


TIMEOUTS = Timeouts()
