"""What `fedauc simulate` is asked to run."""

from dataclasses import dataclass
from pathlib import Path

DEFAULT_STALL_TIMEOUT_SECONDS = 60.0


@dataclass(frozen=True)
class SimulationSettings:
    """None selects the job file's value, or a default that depends on the members and cores."""

    data_directory: Path
    output_directory: Path
    replica_count: int = 3
    round_count: int | None = None
    seed: int | None = None
    job_path: Path | None = None
    scenario_path: Path | None = None
    worker_count: int | None = None
    worker_host_count: int = 0  # Per replica.
    member_process_count: int | None = None
    # Logs every payload, so that the checker recomputes each aggregate and score pool. 1,000
    # members write about 100 MB per round, so None turns it on only for a scenario with faults.
    # Turn it on after a change to aggregation (journal/decisions/simulation-harness.md).
    audit: bool | None = None
    stall_timeout_seconds: float = DEFAULT_STALL_TIMEOUT_SECONDS
    has_member_cache: bool = True  # Without it, members read nothing before the submission.
    # With a value, the job is staged, and submitted this long after that has returned.
    stage_ahead_seconds: float | None = None
