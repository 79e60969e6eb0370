"""Injects random replica, network and disk faults, within the fault budget.

Each schedule enables a random subset of the faults, so that rare ones are not always masked by
common ones. Some faults are triggered by a vote or an acknowledgement, where a loss hurts most.
"""

import itertools
from collections.abc import Callable
from functools import partial

from fedauc.replication.consensus.messages import AppendResponse, Message, VoteRequest, VoteResponse
from testing.deterministic.cluster import Cluster, Conditions, ReplicaProcess
from testing.deterministic.damage import DAMAGE_KINDS, DamageInjector
from testing.deterministic.file_faults import FileFaults

Faults = dict[str, Callable[[], object]]

_ELECTION_FOCUS_PROBABILITY = 0.1


class FaultInjector:
    def __init__(
        self, cluster: Cluster, application_faults: Faults, has_file_faults: bool = False
    ) -> None:
        self._cluster = cluster
        self._scheduler = scheduler = cluster.scheduler
        self._random = random = scheduler.random
        self._is_active = True
        self._replica_ids = list(range(cluster.replica_count))
        self._disk_copies = [[disk.copy_durable_contents()] for disk in cluster.disks]
        self.damage = DamageInjector(cluster)
        self._paused_minority: list[ReplicaProcess] = []
        faults: Faults = {
            "crash": lambda: self._crash_replica(self._draw_replica()),
            "crash of several": partial(self._crash_several, cluster.replica_count // 2 + 1),
            "crash of all": partial(self._crash_several, cluster.replica_count),
            "pause": lambda: self._pause_replica(self._draw_replica()),
            "pause of a minority": self._pause_minority,
            "clock jump": self._jump_clock,
            "partition": self._partition_network,
            "isolated leader": self._isolate_leader,
            "link faults": self._break_links,
            "disk failure armed": self._arm_disk_failure,
            "disk loss attempt": lambda: self._lose_disk(self._draw_replica()),
            "blocked fsync": self._block_disks,
            "impairment": self._impair_replica,
        }
        for kind in DAMAGE_KINDS:
            faults[f"{kind} attempt"] = partial(self._damage_disks, kind)
        self._faults = faults | application_faults
        self._weights = [random.choice((0.01, 0.01, 1, 1, 3)) for _ in self._faults]
        self._file_faults = FileFaults(cluster, self.damage)
        if has_file_faults:
            self._faults |= self._file_faults.faults
            self._weights += [random.choice((1, 10, 100)) for _ in self._file_faults.faults]
        self._mean_gap_seconds = scheduler.draw_duration(0.1, 1.0)
        self._max_outage_seconds = scheduler.draw_duration(0.3, 3.0)
        self._election_fault_probability = random.choice((0.0, 0.0, 0.2, 0.5))
        self._acknowledgement_fault_probability = random.choice((0.0, 0.0, 0.01))
        cluster.conditions = Conditions(
            max_delay_seconds=scheduler.draw_duration(0.001, 0.06),
            max_sync_seconds=scheduler.draw_duration(0.001, 0.1),
            loss_probability=random.choice((0.0, 0.0, 0.01, 0.1)),
            duplication_probability=random.choice((0.0, 0.05)),
            long_delay_probability=random.choice((0.0, 0.01, 0.1)),
        )
        if scheduler.draw_boolean(_ELECTION_FOCUS_PROBABILITY):
            # A vote is forgotten only if the old leader outlasts the election, which needs calm.
            self._weights = [name == "pause of a minority" for name in self._faults]
            self._mean_gap_seconds, self._election_fault_probability = 1.0, 0.0
            cluster.conditions = Conditions(max_delay_seconds=0.01)
        cluster.intercept = self._intercept_message
        scheduler.call_later(scheduler.draw_duration(0.01, 1.5), self._inject_fault)

    def stop(self) -> None:
        """Inject nothing more. Stopped and paused replicas return at their scheduled times."""
        cluster = self._cluster
        self._is_active, cluster.intercept = False, None
        self._file_faults.is_active = False
        conditions = cluster.conditions
        cluster.conditions = Conditions(conditions.max_delay_seconds, conditions.max_sync_seconds)
        for disk in cluster.disks:
            disk.steps_until_failure = None

    def _inject_fault(self) -> None:
        if not self._is_active:
            return
        (name,) = self._random.choices(list(self._faults), self._weights)
        self._cluster.counts[name] += 1
        self._faults[name]()
        replica_id = self._random.choice(self._replica_ids)
        if contents := self._cluster.disks[replica_id].copy_durable_contents():
            self._disk_copies[replica_id].append(contents)
        self._scheduler.call_later(
            self._random.expovariate(1 / self._mean_gap_seconds), self._inject_fault
        )

    def _intercept_message(self, sender_id: int, receiver_id: int, message: Message) -> float:
        body, scheduler = message.body, self._scheduler
        if isinstance(body, AppendResponse):
            if scheduler.draw_boolean(self._acknowledgement_fault_probability):
                scheduler.call_later(0, self._lose_disk, sender_id)
        elif isinstance(body, VoteRequest | VoteResponse) and not body.is_pre_vote:
            probability = 0.75 if self._paused_minority else self._election_fault_probability
            if not scheduler.draw_boolean(probability):
                return 0.0
            if isinstance(body, VoteRequest):
                return scheduler.draw_duration(0.3, 1.0)
            scheduler.call_later(0, self._disturb_election, sender_id, receiver_id)
        return 0.0

    def _disturb_election(self, voter_id: int, candidate_id: int) -> None:
        self._lose_disk(voter_id)
        self._scheduler.call_later(0.01, self._cluster.start_replica, voter_id)
        if self._scheduler.draw_boolean(0.7):
            links = [(candidate_id, replica_id) for replica_id in self._replica_ids]
            self._block_links(links, self._scheduler.now + self._scheduler.draw_duration(0.5, 1.5))
        while self._paused_minority:
            self._paused_minority.pop().resume()
        self._scheduler.call_later(self._scheduler.draw_duration(0.1, 0.4), self._break_links)

    def _draw_replica(self) -> int:
        leader = self._cluster.find_leader()
        if leader and self._scheduler.draw_boolean(0.4):
            return leader.replica_id
        return self._random.choice(self._replica_ids)

    def _draw_outage_seconds(self) -> float:
        return self._random.random() * self._max_outage_seconds

    def _restart_later(self, replica_id: int) -> None:
        delay_seconds = self._scheduler.draw_duration(0.002, self._max_outage_seconds)
        self._scheduler.call_later(delay_seconds, self._cluster.start_replica, replica_id)

    def _crash_replica(self, replica_id: int) -> None:
        self._cluster.stop_replica(replica_id, loses_power=self._scheduler.draw_boolean(0.7))
        self._restart_later(replica_id)

    def _crash_several(self, count: int) -> None:
        for replica_id in self._random.sample(self._replica_ids, count):
            self._crash_replica(replica_id)

    def _pause_replica(self, replica_id: int) -> None:
        if process := self._cluster.processes.get(replica_id):
            process.pause()
            self._scheduler.call_later(self._draw_outage_seconds(), process.resume)

    def _pause_minority(self) -> None:
        """The others hold an election, and the leader resumes at their first vote."""
        if leader := self._cluster.find_leader():
            others = [item for item in self._cluster.processes.values() if item is not leader]
            self._random.shuffle(others)
            self._paused_minority = [leader, *others[: self._cluster.replica_count // 2 - 1]]
            for process in self._paused_minority:
                process.pause()
                self._scheduler.call_later(1.0, process.resume)
            self._scheduler.call_later(1.0, self._paused_minority.clear)

    def _jump_clock(self) -> None:
        if process := self._cluster.processes.get(self._draw_replica()):
            process.clock_offset_seconds += self._scheduler.draw_duration(0.1, 10_000)

    def _partition_network(self) -> None:
        side = self._random.sample(self._replica_ids, self._random.randint(1, 2))
        self._separate_replicas(side, self._random.choice(("in", "out", "both")))

    def _isolate_leader(self) -> None:
        if leader := self._cluster.find_leader():
            self._separate_replicas([leader.replica_id], "both")

    def _separate_replicas(self, side: list[int], direction: str) -> None:
        others = [replica_id for replica_id in self._replica_ids if replica_id not in side]
        links = [] if direction == "in" else list(itertools.product(side, others))
        links += [] if direction == "out" else list(itertools.product(others, side))
        self._block_links(links, self._scheduler.now + self._draw_outage_seconds())

    def _break_links(self) -> None:
        probability = self._random.uniform(0.1, 0.6)
        for link in itertools.permutations(self._replica_ids, 2):
            if self._scheduler.draw_boolean(probability):
                self._block_links([link], self._scheduler.now + self._draw_outage_seconds())

    def _block_links(self, links: list[tuple[int, int]], end_time: float) -> None:
        if not self._is_active:
            return
        conditions = self._cluster.conditions
        times = self._random.choice((conditions.drop_times, conditions.hold_times))
        times.update(dict.fromkeys(links, end_time))

    def _arm_disk_failure(self) -> None:
        replica_id = self._draw_replica()
        disk = self._cluster.disks[replica_id]
        disk.steps_until_failure = self._random.randrange(24)
        disk.is_failure_an_error = self._scheduler.draw_boolean(0.4)
        if self._scheduler.draw_boolean(0.2):
            self._crash_replica(replica_id)  # The failure then hits the start-up.

    def _lose_disk(self, replica_id: int) -> None:
        if not (self._is_active and self.damage.can_lose_disk(replica_id)):
            return
        is_wiped = self._scheduler.draw_boolean(0.4)
        self._cluster.counts["wiped disk" if is_wiped else "rolled-back disk"] += 1
        contents = {} if is_wiped else self._random.choice(self._disk_copies[replica_id])
        self._cluster.replace_disk(replica_id, contents)
        self._restart_later(replica_id)

    def _draw_replicas(self) -> list[int]:
        count = self._random.randint(1, self._cluster.replica_count)
        return list(
            dict.fromkeys([self._draw_replica(), *self._random.sample(self._replica_ids, count)])
        )[:count]

    def _damage_disks(self, kind: str) -> None:
        # Equal seeds damage the same entries on each replica, as far as their files are equal.
        seed, seed_step = self._random.getrandbits(32), self._random.randrange(2)
        restart_probability = self._random.choice((0.0, 0.5, 1.0))
        for replica_id in self._draw_replicas():
            self.damage.damage_disk(replica_id, kind, seed + seed_step * replica_id)
            if self._scheduler.draw_boolean(restart_probability):
                self._crash_replica(replica_id)

    def _block_disks(self) -> None:
        for replica_id in self._draw_replicas():
            end_time = self._scheduler.now + self._scheduler.draw_duration(0.1, 8.0)
            self._cluster.conditions.disk_block_times[replica_id] = end_time

    def _impair_replica(self) -> None:
        if process := self._cluster.processes.get(self._draw_replica()):
            process.log.set_impairment("a simulated fault")
            self._scheduler.call_later(self._draw_outage_seconds(), process.log.set_impairment, "")
