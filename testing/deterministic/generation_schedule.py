"""Planned and forced changes of generation under faults, by operators with stale directories.

Commands overlap or are abandoned at any step, and no old machine is ever switched off. Whenever
the faults stop, commits must resume without a command, unless a directory has lost its voter ID
or the only copy of a forced generation's base.
"""

from collections import Counter
from collections.abc import Callable
from contextlib import suppress

from fedauc.replication.contract.filesystem import StorageError
from fedauc.replication.contract.generation import Generation, GenerationError
from fedauc.replication.generations.transfer import MISSING_BASE
from testing.deterministic.cluster import Cluster, list_machines
from testing.deterministic.generation_faults import GenerationFaults
from testing.deterministic.liveness import MAX_RESUME_SECONDS
from testing.deterministic.log_workload import LogWorkload
from testing.deterministic.old_formats import downgrade_directory
from testing.deterministic.operator import Command, Operator
from testing.deterministic.scheduler import ViolationError

ARCHIVE_URL_LISTS = [""], [""], ["first"], ["", "first", "second"]  # A schedule draws one.
REPLICA_IDS = range(7)
_VOTER_COUNTS = (1, 2, 3, 3, 3, 4, 5)
_COMMAND_SECONDS = 6.0


class GenerationSchedule:
    def __init__(self, cluster: Cluster, faults: GenerationFaults, archive_urls: list[str]) -> None:
        self._cluster, self._scheduler = cluster, cluster.scheduler
        self._random = cluster.scheduler.random
        self._faults, self._archive_urls = faults, archive_urls
        self._pins = [cluster.initial_generation]  # Of the copies of the operator directory.

    def run_steps(self) -> None:
        """Run the log alone, with random proposals and reads."""
        cluster, scheduler, random = self._cluster, self._scheduler, self._random
        workload = LogWorkload(cluster)
        cluster.start_all_replicas()
        scheduler.run_for(0.3 + random.random())
        scheduler.run_until(lambda: cluster.checker.committed, "the first commit")
        self._faults.start()
        if scheduler.draw_boolean(0.2):
            self._upgrade_release()
        procedures: list[Callable[[Operator], Command]] = [
            self._change_voters,
            self._seal_survivors,
            self._restore_backup,
        ]
        weights = [factor * random.choice((0.01, 1, 3)) for factor in (2, 1, 1)]
        for _ in range(random.randint(1, 4)):
            selected = random.choices(procedures, weights, k=random.choice((1, 1, 1, 2)))
            self._run_commands([self._run_operator(procedure) for procedure in selected])
            scheduler.run_for(scheduler.draw_duration(0.05, 4.0))
            if scheduler.draw_boolean(0.3):
                self._check_liveness()
                self._faults.start()
        generation = self._check_liveness()
        operator = Operator(cluster)
        operator.pin = generation
        self._complete_command(self._change_voters(operator))
        self._wait_for_commit(operator.pin)
        workload.stop_requests()
        scheduler.run_until(lambda: cluster.has_converged(operator.pin), "recovery")
        # A power loss can tear unsynced index slots.
        processes = [cluster.processes[index] for index in list_machines(operator.pin)]
        scheduler.run_until(lambda: all(process.scrub_log() for process in processes), "a scrub")
        cluster.checker.check_final_disks(operator.pin)
        cluster.checker.committed = cluster.checker.get_history(operator.pin)

    def _upgrade_release(self) -> None:
        """Each directory is migrated from format 3, with a crash at any step."""
        self._cluster.counts["migration"] += 1
        for index in range(self._cluster.replica_count):
            downgrade_directory(self._cluster, index, self._scheduler.draw_boolean(0.1))
            self._faults.arm_disk_failure(index)
        self._cluster.start_all_replicas()
        self._scheduler.run_for(3 * self._random.random())

    def _run_operator(self, procedure: Callable[[Operator], Command]) -> Command:
        operator = Operator(self._cluster)
        is_stale = self._scheduler.draw_boolean(0.3)
        operator.pin = self._random.choice(self._pins) if is_stale else self._pins[-1]
        self._cluster.counts["stale operator directory"] += operator.pin != self._pins[-1]
        try:
            for step_name in procedure(operator):
                if operator.pin not in self._pins:
                    self._pins.append(operator.pin)
                yield step_name
        except GenerationError:
            self._cluster.counts["refused command"] += 1
        else:
            self._cluster.counts[f"completed command: {procedure.__name__[1:]}"] += 1

    def _run_commands(self, commands: list[Command]) -> None:
        scheduler = self._scheduler
        end_time = scheduler.now + _COMMAND_SECONDS
        max_step_seconds = scheduler.draw_duration(0.01, 0.2)
        step_counts = Counter[str]()
        while commands and scheduler.now < end_time:
            command = self._random.choice(commands)
            if (step_name := next(command, None)) is None:
                commands.remove(command)
                continue
            step_counts[step_name] += 1
            self._faults.disturb_step(step_name, step_counts[step_name])
            if scheduler.draw_boolean(0.005):
                self._cluster.counts[f"abandoned at the step: {step_name}"] += 1
                commands.remove(command)
            scheduler.run_for(self._random.random() * max_step_seconds)

    def _complete_command(self, command: Command) -> None:
        self._scheduler.run_until(
            lambda: next(command, None) is None, "a command", MAX_RESUME_SECONDS, step_seconds=0.05
        )

    def _change_voters(self, operator: Operator) -> Command:
        """Keep some voters, and add new directories or those of earlier voters."""
        cluster, random = self._cluster, self._random
        voter_count, indexes = self._draw_voter_count(), list_machines(operator.pin)
        indexes = random.sample(indexes, random.randint(0, min(voter_count, len(indexes))))
        for replica_id in self._draw_other_ids(indexes, voter_count):
            unused_indexes = [
                index
                for index, process in cluster.processes.items()
                if process.replica_id == replica_id
                and process.log.voter_state.role != "voter"
                and index not in list_machines(operator.pin)
            ]
            if unused_indexes and self._scheduler.draw_boolean(0.5):
                indexes.append(random.choice(unused_indexes))
            else:
                indexes.append(cluster.add_machine(replica_id))
            cluster.start_replica(indexes[-1])
        self._set_targets(indexes)
        url = operator.pin.archive_url
        if self._faults.is_active:
            url = random.choice(self._archive_urls)
        yield from self._repeat_command(lambda: operator.change_generation(indexes, url))

    def _seal_survivors(self, operator: Operator) -> Command:
        indexes = list_machines(operator.pin)
        indexes = self._random.sample(indexes, self._random.randint(1, len(indexes)))
        yield from self._force_generation(operator, indexes)

    def _restore_backup(self, operator: Operator) -> Command:
        """New machines start from a backup or the archive. The old ones may hear nothing of it."""
        cluster, indexes = self._cluster, []
        if not operator.pin.archive_url or self._scheduler.draw_boolean(0.5):
            index = self._random.choice(list_machines(self._random.choice(self._pins)))
            self._faults.back_up_directory(index)
            backup = self._random.choice(self._faults.backups[index])
            indexes.append(cluster.add_machine(cluster.replica_ids[index], backup))
            with suppress(StorageError):  # An unsealed copy would contend with its original.
                cluster.seal_directory(indexes[0])
        yield from self._force_generation(operator, indexes)

    def _force_generation(self, operator: Operator, sealed_indexes: list[int]) -> Command:
        cluster = self._cluster
        other_ids = self._draw_other_ids(sealed_indexes, self._draw_voter_count())
        indexes = [*sealed_indexes, *map(cluster.add_machine, other_ids)]
        self._set_targets(indexes)
        if self._scheduler.draw_boolean(0.5):
            self._faults.separate_machines(indexes, 2 * _COMMAND_SECONDS * self._random.random())
        for index in indexes:
            if index in sealed_indexes:
                yield "seal"
                with suppress(OSError, StorageError):
                    cluster.seal_directory(index)
            cluster.start_replica(index)
        url = operator.pin.archive_url
        yield from self._repeat_command(lambda: operator.force_generation(indexes, url))

    def _repeat_command(self, create_command: Callable[[], Command]) -> Command:
        """During faults, a refused command is usually repeated."""
        while self._faults.is_active and self._scheduler.draw_boolean(0.9):
            with suppress(GenerationError):
                yield from create_command()
                return
            self._cluster.counts["repeated command"] += 1
            self._scheduler.run_for(0.3)
        yield from create_command()

    def _draw_voter_count(self) -> int:
        return self._random.choice(_VOTER_COUNTS)

    def _draw_other_ids(self, machine_indexes: list[int], voter_count: int) -> list[int]:
        """Low IDs are likelier, so that new machines often have the IDs of old ones."""
        used_ids = {self._cluster.replica_ids[index] for index in machine_indexes}
        free_ids = [replica_id for replica_id in REPLICA_IDS if replica_id not in used_ids]
        if self._scheduler.draw_boolean(0.3):
            self._random.shuffle(free_ids)
        return free_ids[: max(voter_count - len(machine_indexes), 0)]

    def _set_targets(self, machine_indexes: list[int]) -> None:
        self._faults.target_indexes = machine_indexes
        for index in machine_indexes:
            self._faults.back_up_directory(index)

    def _check_liveness(self) -> Generation:
        """End the faults, and return the generation that then commits."""
        cluster, operator = self._cluster, Operator(self._cluster)
        self._faults.stop()
        deadline = self._scheduler.now + MAX_RESUME_SECONDS
        while (generation := self._exchange_pins()) and self._can_resume(generation):
            if self._has_stable_leader(generation):
                return generation
            if self._scheduler.now > deadline:
                raise ViolationError(f"liveness: generation {generation.number} commits nothing")
        cluster.counts["lost quorum"] += 1
        self._complete_command(self._force_newest_log(operator))
        self._pins.append(operator.pin)
        self._exchange_pins()
        self._wait_for_commit(operator.pin)
        return operator.pin

    def _exchange_pins(self) -> Generation | None:
        """Act as the handshakes do. Return the generation that supersedes all others, if any."""
        processes = list(self._cluster.processes.values())
        pins = {item.digest: item for item in self._pins}
        pins |= {process.log.generation.digest: process.log.generation for process in processes}
        pins[self._pins[0].digest] = self._pins[0]
        self._pins = sorted(pins.values(), key=lambda generation: generation.number)
        newest = self._pins[-1]
        for process in processes:
            process.execute_action(process.log.adopt_generation, newest)
        return newest if all(map(newest.is_newer_than, self._pins[:-1])) else None

    def _can_resume(self, generation: Generation) -> bool:
        cluster = self._cluster
        logs = {index: cluster.processes[index].log for index in list_machines(generation)}
        has_lost_base = any(
            log.get_report().error == MISSING_BASE
            for index, log in logs.items()
            if index in cluster.checker.outdated_machine_indexes
            # A concurrent planned change has made it a learner.
            or (generation.base and log.store.commit_index > generation.base.last_index)
        )
        is_started = any(log.node for log in logs.values())
        has_voter_ids = all(log.voter_state.role == "voter" for log in logs.values())
        return has_voter_ids and (is_started or not has_lost_base)

    def _has_stable_leader(self, generation: Generation) -> bool:
        """Let time pass, and return whether an entry that was proposed meanwhile has committed."""
        leader = self._cluster.find_leader(generation)
        if leader is None or leader.log.get_status().role != "leader":
            self._scheduler.run_for(0.1)
            return False
        leader.execute_action(leader.log.propose_entry, b"liveness")
        index = leader.store.last_index
        self._scheduler.run_for(0.5)
        status = leader.log.get_status()
        return status.role == "leader" and status.commit_index >= index

    def _wait_for_commit(self, generation: Generation) -> None:
        self._scheduler.run_until(
            lambda: self._has_stable_leader(generation), "a commit", MAX_RESUME_SECONDS, 0.0
        )

    def _force_newest_log(self, operator: Operator) -> Command:
        """Seal every machine, and extend the newest log with two new ones."""
        cluster = self._cluster
        self._exchange_pins()
        for index in range(len(cluster.disks)):
            cluster.stop_replica(index)
            store = cluster.open_directory(index)[1]
            position = max(store.metadata.required_position, store.get_last_position())
            cluster.seal_directory(index, position[1])
            cluster.start_replica(index)
        reports = {index: item.log.get_report() for index, item in cluster.processes.items()}
        indexes = [
            max(
                reports,
                key=lambda key: (reports[key].log_start.number, reports[key].durable_position),
            )
        ]
        indexes += map(cluster.add_machine, self._draw_other_ids(indexes, 3))
        cluster.start_all_replicas()
        operator.pin = self._pins[-1]
        digests = {item.digest for item in self._pins} - {reports[indexes[0]].log_start.digest}
        yield from operator.force_generation(indexes, discarded_digests=sorted(digests))
