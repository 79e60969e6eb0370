"""Faults of all machines, old and new, during changes of generation. One disk is lost at a time."""

import itertools
from collections import defaultdict
from collections.abc import Callable

from fedauc.replication.consensus.messages import AppendResponse, GenerationNotice, Message
from testing.deterministic.cluster import Backup, Cluster, Conditions, list_machines

_POLL_SECONDS = 0.1


class GenerationFaults:
    def __init__(self, cluster: Cluster, may_lose_disks: bool = True) -> None:
        self.is_active = False
        self._may_lose_disks = may_lose_disks
        self.target_indexes = list(range(cluster.replica_count))  # They get most of the faults.
        self.backups: defaultdict[int, list[Backup]] = defaultdict(list)
        self._cluster = cluster
        self._scheduler = scheduler = cluster.scheduler
        self._random = random = scheduler.random
        self._faults: dict[str, Callable[[int], None]] = {
            "crash": self._crash_machine,
            "crash of all": self._crash_all_machines,
            "pause": self._pause_machine,
            "isolation": lambda index: self.separate_machines([index], self._draw_outage_seconds()),
            "partition": self._partition_network,
            "partition of the new voters": self._separate_targets,
            "stale side attempt": lambda _: self._create_stale_side(),
            "disk failure armed": self.arm_disk_failure,
            "disk loss attempt": self._lose_disk,
            "archive outage": self._interrupt_archives,
        }
        self._weights = [random.choice((0.01, 1, 1, 3)) for _ in self._faults]
        self._max_outage_seconds = scheduler.draw_duration(0.3, 4.0)
        self._step_fault_probability = random.choice((0.0, 0.2, 0.6))
        self._notice_fault_probability = random.choice((0.0, 0.005, 0.03))
        self._acknowledgement_fault_probability = random.choice((0.0, 0.0, 0.01))
        self._mean_gap_seconds = scheduler.draw_duration(0.3, 5.0)
        self._conditions = (
            scheduler.draw_duration(0.001, 0.06),
            scheduler.draw_duration(0.001, 0.1),
            random.choice((0.0, 0.0, 0.01, 0.1)),
            random.choice((0.0, 0.05)),
            random.choice((0.0, 0.01, 0.1)),
        )
        cluster.intercept = self._intercept_message
        self._inject_periodic_fault()
        self._watch_recoveries()

    def start(self) -> None:
        self.is_active, self._cluster.conditions = True, Conditions(*self._conditions)

    def stop(self) -> None:
        cluster = self._cluster
        self.is_active, cluster.conditions = False, Conditions(*self._conditions[:2])
        for disk in (*cluster.disks, *cluster.directories):
            disk.steps_until_failure = None
        for archive in cluster.archives.values():
            archive.outage_end_time = archive.failure_probability = 0.0
        for process in list(cluster.processes.values()):
            process.resume()
        cluster.start_all_replicas()

    def disturb_step(self, step_name: str, repetition_count: int) -> None:
        """A step that a command repeats gets fewer faults each time."""
        probability = self._step_fault_probability / repetition_count**2
        if self.is_active and self._scheduler.draw_boolean(probability):
            self._cluster.counts[f"fault at the step: {step_name}"] += 1
            self._inject_fault(self._draw_machine())

    def separate_machines(self, side: list[int], seconds: float) -> None:
        conditions = self._cluster.conditions
        others = [index for index in range(len(self._cluster.disks)) if index not in side]
        links = [*itertools.product(side, others), *itertools.product(others, side)]
        times = self._random.choice((conditions.drop_times, conditions.hold_times))
        for link in links:
            times[link] = max(times.get(link, 0.0), self._scheduler.now + seconds)

    def arm_disk_failure(self, machine_index: int) -> None:
        cluster = self._cluster
        disks, max_step_count = self._random.choice(
            ((cluster.disks, 32), (cluster.directories, 12))
        )
        disks[machine_index].steps_until_failure = self._random.randrange(max_step_count)
        disks[machine_index].is_failure_an_error = self._scheduler.draw_boolean(0.4)

    def back_up_directory(self, machine_index: int) -> None:
        self.backups[machine_index].append(self._cluster.copy_directory(machine_index))

    def _inject_periodic_fault(self) -> None:
        self._inject_fault(self._draw_machine())
        gap_seconds = self._random.expovariate(1 / self._mean_gap_seconds)
        self._scheduler.call_later(gap_seconds, self._inject_periodic_fault)

    def _inject_fault(self, machine_index: int) -> None:
        self.back_up_directory(self._draw_machine())
        if self.is_active:
            (name,) = self._random.choices(list(self._faults), self._weights)
            self._cluster.counts[name] += 1
            self._faults[name](machine_index)

    def _intercept_message(self, sender_index: int, receiver_index: int, message: Message) -> float:
        """A notice shows that its sender or its receiver is about to enter a generation."""
        scheduler = self._scheduler
        if isinstance(message.body, GenerationNotice):
            if scheduler.draw_boolean(self._notice_fault_probability):
                index = self._random.choice((sender_index, receiver_index))
                scheduler.call_later(scheduler.draw_duration(0.001, 0.3), self._inject_fault, index)
        elif isinstance(message.body, AppendResponse) and scheduler.draw_boolean(
            self._acknowledgement_fault_probability
        ):
            scheduler.call_later(0, self._lose_disk, sender_index)
        return 0.0

    def _draw_machine(self) -> int:
        leader = self._cluster.find_leader()
        if leader and self._scheduler.draw_boolean(0.3):
            return leader.machine_index
        return self._random.choice(3 * self.target_indexes + list(range(len(self._cluster.disks))))

    def _draw_outage_seconds(self) -> float:
        return self._random.random() * self._max_outage_seconds

    def _crash_machine(self, machine_index: int) -> None:
        self._cluster.stop_replica(machine_index, loses_power=self._scheduler.draw_boolean(0.7))
        delay_seconds = self._scheduler.draw_duration(0.002, self._max_outage_seconds)
        self._scheduler.call_later(delay_seconds, self._cluster.start_replica, machine_index)

    def _crash_all_machines(self, _: int) -> None:
        for machine_index in list(self._cluster.processes):
            self._crash_machine(machine_index)

    def _pause_machine(self, machine_index: int) -> None:
        if process := self._cluster.processes.get(machine_index):
            process.pause()
            self._scheduler.call_later(self._draw_outage_seconds(), process.resume)

    def _partition_network(self, machine_index: int) -> None:
        indexes = range(len(self._cluster.disks))
        side = [machine_index, *(index for index in indexes if self._scheduler.draw_boolean(0.4))]
        self.separate_machines(side, self._draw_outage_seconds())

    def _separate_targets(self, _: int) -> None:
        """The leader reaches only the machines that are not yet its voters."""
        if leader := self._cluster.find_leader():
            new_indexes = set(self.target_indexes) - set(list_machines(leader.log.generation))
            self.separate_machines([leader.machine_index, *sorted(new_indexes)], 3.0)

    def _create_stale_side(self) -> None:
        """A minority misses commits, and then reaches only one voter, which loses its disk."""
        cluster = self._cluster
        if (leader := cluster.find_leader()) is None:
            return
        indexes = list_machines(leader.log.generation)
        lost_index, *stale_indexes = self._random.sample(indexes, (len(indexes) + 1) // 2)
        links = list(itertools.product(range(len(cluster.disks)), stale_indexes))
        cluster.conditions.drop_times.update(dict.fromkeys(links, self._scheduler.now + 1.5))
        for process in filter(None, map(cluster.processes.get, stale_indexes)):
            process.pause()
            self._scheduler.call_later(1.5, process.resume)
        self._scheduler.call_later(1.4, self.separate_machines, [lost_index, *stale_indexes], 2.0)
        self._scheduler.call_later(1.4, self._lose_disk, lost_index)

    def _interrupt_archives(self, _: int) -> None:
        for archive in self._cluster.archives.values():
            archive.outage_end_time = self._scheduler.now + 2 * self._draw_outage_seconds()
            archive.failure_probability = self._random.choice((0.0, 0.02))

    def _lose_disk(self, machine_index: int) -> None:
        """Wipe the log, or roll back the log or the whole directory."""
        cluster, checker = self._cluster, self._cluster.checker
        is_only_voter = [machine_index] in map(list_machines, checker.generations.values())
        if (
            not (self.is_active and self._may_lose_disks)
            or is_only_voter
            or checker.lost_replica_id not in (None, machine_index)
        ):
            return
        backup = self._random.choice([*self.backups[machine_index], None])
        if backup and self._scheduler.draw_boolean(0.7):
            cluster.counts["rolled-back directory"] += 1
            cluster.restore_directory(machine_index, backup)
        else:
            cluster.counts["rolled-back disk" if backup else "wiped disk"] += 1
            cluster.replace_disk(machine_index, backup.log_files if backup else {})
        self._crash_machine(machine_index)

    def _watch_recoveries(self) -> None:
        checker = self._cluster.checker
        for index in sorted(checker.outdated_machine_indexes.intersection(self._cluster.processes)):
            log = self._cluster.processes[index].log
            if self._cluster.processes[index].is_active and log.store.is_metadata_durable:
                checker.outdated_machine_indexes.remove(index)
                checker.lost_voter_indexes.discard(index)
            elif log.voter_state.role == "voter" or log.voter_state.voter_id:
                continue
            elif self._cluster.find_leader(log.generation) is None:
                continue  # The next generation may not have copied what this disk held.
            elif checker.lost_replica_id == index:
                checker.lost_voter_indexes.add(index)
            if checker.lost_replica_id == index:
                checker.lost_replica_id = None  # It has recovered, or has no vote.
        self._scheduler.call_later(_POLL_SECONDS, self._watch_recoveries)
