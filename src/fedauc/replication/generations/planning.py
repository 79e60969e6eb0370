"""Creates unsigned records. A forced one extends the newest log that its operator can reach."""

from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from fedauc.replication.consensus.quorum import count_majority
from fedauc.replication.contract.archive import ArchiveEnd
from fedauc.replication.contract.generation import (
    INITIAL_DIGEST,
    MAX_RECORD_BYTES,
    MAX_VOTER_COUNT,
    Base,
    Generation,
    GenerationError,
    Voter,
)
from fedauc.replication.contract.interface import DirectoryReport

_MAX_SIGNATURE_BYTES = 1024


class ForcedPlan(NamedTuple):
    generation: Generation
    warnings: list[
        str
    ]  # What the generation may lose. Empty if it loses nothing within the budget.
    rollback_warnings: list[str]  # Committed entries of the sealed logs that the base lacks.


class _Candidate(NamedTuple):
    """A log that can be the base."""

    number: int  # Of its generation.
    digest: str
    term: int
    base: Base

    @property
    def rank(self) -> tuple[int, int, int]:
        return self.number, self.term, self.base.last_index


def plan_generation(
    parent: Generation,
    term: int,
    voters: Iterable[Voter],
    archive_url: str,
    discarded: Iterable[Generation] = (),
) -> Generation:
    """Return the record that the leader of `term` in `parent` may append."""
    superseded = [parent, *discarded]
    generation = Generation(
        cluster_id=parent.cluster_id,
        number=1 + max(item.number for item in superseded),
        voters=_sort_voters(voters),
        parent_digest=parent.digest,
        parent_voters=parent.voters,
        superseded_digests=_list_digests(superseded),
        history_id=parent.history_id,
        term=term,
        archive_url=archive_url,
    )
    _require_size(generation)
    return generation


def plan_forced_generation(
    reports: Sequence[DirectoryReport],
    voters: Iterable[Voter],
    known: Iterable[Generation],
    archive_url: str = "",
    archive_end: ArchiveEnd | None = None,
    discarded_digests: Collection[str] = (),
) -> ForcedPlan:
    """`reports` are those of the sealed `voters`. No log of `discarded_digests` is the base."""
    voters = _sort_voters(voters)
    _require_sealed(reports, voters)
    if bool(archive_url) != (archive_end is not None):
        raise GenerationError("archive_url and archive_end must be given together")
    generations = [
        item for report in reports for item in (report.generation, *report.log_generations)
    ]
    generations += [*known, *filter(None, [archive_end.generation if archive_end else None])]
    by_digest = {generation.digest: generation for generation in generations}
    newest = max(generations, key=lambda generation: generation.number)
    eligible = [report for report in reports if report.log_start.digest not in discarded_digests]
    candidates = _list_candidates(eligible, archive_end)
    if not any(item.base.last_index for item in candidates):
        if newest.digest not in discarded_digests:
            raise GenerationError(
                "every sealed log is empty. Start the replica that has the backup, or name the "
                f"archive. To begin again without any version, add --discard {newest.digest}"
            )
        candidates = [_create_candidate(item) for item in reports if not item.status.last_index]
    if not candidates:
        raise GenerationError("every sealed log is of a discarded generation")
    selected = _select_candidate(candidates)
    parent = by_digest.get(selected.digest)
    for candidate in candidates:
        if parent and candidate.digest not in (parent.digest, *parent.superseded_digests):
            raise GenerationError(
                f"{_describe_log(selected)} and {_describe_log(candidate)} are of two histories. "
                "Name the generation to give up with --discard DIGEST"
            )
    warnings, rollback_warnings = [], []
    if selected.base.replica_id is not None:
        same_reports = [item for item in eligible if item.log_start.digest == selected.digest]
        _require_known_entries(same_reports, selected)
        warnings += _list_log_warnings(same_reports, selected, parent)
        rollback_warnings = [
            f"Replica {report.replica_id} has committed entries up to {report.commit_index}, which "
            "that log lacks. To keep them, restore from that replica as from a copy."
            for report in same_reports
            if report.commit_index > selected.base.last_index
        ]
    elif parent is None or parent.archive_url != archive_url:
        warnings.append(
            f"Generation {selected.number} did not write to this archive, so any entries after "
            f"{selected.base.last_index} are lost."
        )
    # A record that only a log holds may never have taken effect, but nothing shows that.
    warnings += [
        f"No reachable log is of generation {item.number} ({item.digest}), so any versions that it "
        "has committed are lost."
        for item in by_digest.values()
        if parent and item.digest != parent.digest and not parent.is_newer_than(item)
    ]
    starts = [report.log_start for report in reports]
    generation = Generation(
        cluster_id=newest.cluster_id,
        number=1 + max(newest.number, *(start.number for start in starts)),
        voters=voters,
        parent_digest=selected.digest,
        superseded_digests=_list_digests(
            generations, *discarded_digests, *(start.digest for start in starts)
        ),
        term=max(selected.term, 1),
        base=selected.base,
        archive_url=archive_url,
    )
    generation = replace(generation, history_id=generation.digest)
    _require_size(generation)
    return ForcedPlan(generation, warnings, rollback_warnings)


def _list_candidates(reports: list[DirectoryReport], end: ArchiveEnd | None) -> list[_Candidate]:
    if end is None or not end.last_index:
        return list(map(_create_candidate, reports))
    generation = end.generation
    number, digest = (generation.number, generation.digest) if generation else (0, INITIAL_DIGEST)
    if generation and generation.archive_url:
        # Its entries beyond the archive were never reported, and only a record there fences it.
        reports = [
            report
            for report in reports
            if report.log_start.digest != digest or report.commit_index > end.last_index
        ]
    base = Base(None, end.last_index, end.last_digest)
    return [_Candidate(number, digest, end.term, base), *map(_create_candidate, reports)]


def _create_candidate(report: DirectoryReport) -> _Candidate:
    term, index = report.durable_position
    base = Base(report.replica_id, index, report.last_digest)
    return _Candidate(report.log_start.number, report.log_start.digest, term, base)


def _select_candidate(candidates: list[_Candidate]) -> _Candidate:
    return max(candidates, key=lambda candidate: candidate.rank)


def _describe_log(candidate: _Candidate) -> str:
    replica_id = candidate.base.replica_id
    owner = "the archive" if replica_id is None else f"the log of replica {replica_id}"
    return f"{owner} (generation {candidate.digest}, {candidate.base.last_index} entries)"


def _require_sealed(reports: Sequence[DirectoryReport], voters: tuple[Voter, ...]) -> None:
    found = sorted((item.replica_id, item.voter_id) for item in reports if item.role == "sealed")
    expected = [(voter.replica_id, voter.voter_id) for voter in voters]
    if found != expected or len(found) < len(reports):
        raise GenerationError(
            f"a forced generation names exactly the sealed directories {found}; got {expected}"
        )
    for report in reports:
        index = max(report.commit_index, report.log_start.record_index)
        if index > report.durable_position[1]:
            raise GenerationError(
                f"replica {report.replica_id} has not synced its committed entry {index}. Repeat "
                "this command. If this error persists, use `fedauc recover` on that replica"
            )


def _require_known_entries(reports: list[DirectoryReport], selected: _Candidate) -> None:
    for report in reports:
        if report.required_position > (selected.term, selected.base.last_index):
            index = report.required_position[1]
            raise GenerationError(
                f"replica {report.replica_id} knows of a log that ends at entry {index}; the "
                f"newest sealed log is older, and ends at entry {selected.base.last_index}. Seal "
                "and start the replica that has it. If none survives, confirm the loss on replica "
                f"{report.replica_id} with `fedauc recover --discard-through {index}`"
            )


def _list_log_warnings(
    reports: list[DirectoryReport], selected: _Candidate, parent: Generation | None
) -> list[str]:
    replica_ids = parent.replica_ids if parent else []
    intact_ids = [
        report.replica_id
        for report in reports
        if report.sealed_digest == selected.digest
        and report.status.last_index
        and not report.has_lost_data
    ]
    if parent and len(intact_ids) > len(replica_ids) - count_majority(len(replica_ids)):
        return []
    missing_ids = sorted(set(replica_ids).difference(intact_ids))
    return [
        f"Replicas {missing_ids} of generation {selected.number} are missing or have lost data, so "
        f"any entries that they committed after {selected.base.last_index} are lost."
    ]


def _sort_voters(voters: Iterable[Voter]) -> tuple[Voter, ...]:
    voters = tuple(sorted(voters, key=lambda voter: voter.replica_id))
    replica_ids = [voter.replica_id for voter in voters]
    if not 1 <= len(set(replica_ids)) == len(voters) <= MAX_VOTER_COUNT or replica_ids[0] < 0:
        raise GenerationError(
            f"a generation has 1 to {MAX_VOTER_COUNT} voters with distinct replica IDs; "
            f"got {replica_ids}"
        )
    if unprepared_ids := [voter.replica_id for voter in voters if not voter.voter_id]:
        raise GenerationError(f"replicas {unprepared_ids} have no voter ID")
    return voters


def _list_digests(generations: list[Generation], *other_digests: str) -> tuple[str, ...]:
    digests = {digest for item in generations for digest in (item.digest, *item.superseded_digests)}
    return tuple(sorted({INITIAL_DIGEST, *digests, *other_digests}))


def _require_size(generation: Generation) -> None:
    if (size := len(generation.signed_content) + _MAX_SIGNATURE_BYTES) > MAX_RECORD_BYTES:
        raise GenerationError(f"a record of {size} bytes exceeds the limit {MAX_RECORD_BYTES}")
