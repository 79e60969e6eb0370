"""Several workers' pacers share one simulated link with an unbounded queue."""

import heapq
import itertools
import math
import random

import pytest

from fedauc.coordinator.upload_pacer import MIN_WINDOW, PacedMember, UploadPacer
from tests.coordinator.live_cluster import run_cluster

MEMBER_COUNT, WORKER_COUNT, UPLOAD_MEGABITS = 1000, 7, 0.85


class SharedLink:
    def __init__(self, megabits_per_second, draw_delay):
        self.now = self.idle_time = self.max_queue_seconds = 0.0
        self.upload_seconds, self.draw_delay = UPLOAD_MEGABITS / megabits_per_second, draw_delay
        self.events, self.event_ids, self.deadlines = [], itertools.count(), {}
        self.pacers = [UploadPacer(WORKER_COUNT, lambda: self.now) for _ in range(WORKER_COUNT)]
        self.members = [
            PacedMember(lambda _, index=index: self.request_upload(index))
            for index in range(MEMBER_COUNT)
        ]

    def schedule_call(self, time, *call):
        heapq.heappush(self.events, (time, next(self.event_ids), *call))

    def request_upload(self, index):
        self.schedule_call(self.now + self.draw_delay(index), self.enqueue_upload, index)

    def enqueue_upload(self, index):
        self.idle_time = max(self.idle_time, self.now) + self.upload_seconds
        self.max_queue_seconds = max(self.max_queue_seconds, self.idle_time - self.now)
        self.schedule_call(self.idle_time, self.deliver_upload, index)

    def deliver_upload(self, index):
        self.pending_indexes.remove(index)
        self.pacers[index % WORKER_COUNT].record_upload(self.members[index])
        self.release_messages(self.pacers[index % WORKER_COUNT])

    def release_messages(self, pacer):
        deadline = pacer.release_messages()
        if deadline < math.inf and not self.now < self.deadlines.get(pacer, 0) <= deadline:
            self.deadlines[pacer] = deadline
            self.schedule_call(deadline + 1e-6, self.release_messages, pacer)

    def run_round(self):
        """Return the time until the last upload, and the longest queueing delay."""
        self.now = start_time = self.now + 0.25
        self.pending_indexes, self.max_queue_seconds = set(range(MEMBER_COUNT)), 0.0
        for worker_index, pacer in enumerate(self.pacers):
            pacer.start_round()
            for member in self.members[worker_index::WORKER_COUNT]:
                pacer.send_message(member, b"", requests_upload=True)
            self.release_messages(pacer)
        while self.pending_indexes:
            time, _, function, argument = heapq.heappop(self.events)
            self.now = max(self.now, time)
            function(argument)
        return self.now - start_time, self.max_queue_seconds


@pytest.mark.parametrize("megabits_per_second", [300, 1000, 3500])
def test_link_stays_busy_and_its_queue_below_the_election_timeout(megabits_per_second):
    generator = random.Random(1)
    link = SharedLink(megabits_per_second, lambda _: generator.uniform(0.04, 0.09))
    round_seconds, queue_seconds = zip(*(link.run_round() for _ in range(8)), strict=True)
    assert max(queue_seconds) < 0.4
    assert max(round_seconds[3:]) < MEMBER_COUNT * link.upload_seconds + 2 * 0.09


def test_slow_members_are_requested_first():
    link = SharedLink(1000, lambda index: 5 if index % 10 == 0 else 0.06)
    link.run_round()
    assert link.run_round()[0] < 5.1


@pytest.mark.parametrize("limits", [(0.01, 0.4), (0.5, 0.5), (0.05, 3), (10, 10)])
def test_delays_without_congestion_do_not_keep_the_window_small(limits):
    generator = random.Random(1)
    link = SharedLink(100_000, lambda _: generator.uniform(*limits))
    round_seconds = [link.run_round()[0] for _ in range(8)]
    assert max(round_seconds[4:]) < 2 * limits[1]


def test_messages_of_one_member_stay_in_order():
    now, received = 0.0, []
    pacer = UploadPacer(MIN_WINDOW, lambda: now)
    member = PacedMember(received.append)
    for data in (b"notice", b"model", b"receipt"):
        pacer.send_message(member, data, requests_upload=data == b"model")
    assert received == [b"notice"]
    pacer.release_messages()
    assert received == [b"notice", b"model", b"receipt"]


def test_job_finishes_across_a_failover_when_members_have_another_address(tmp_path):
    with run_cluster(tmp_path, host="127.0.0.2") as cluster:
        job = cluster.submit_job(rounds=12)
        cluster.wait_for_versions(1)
        cluster.processes[cluster.get_leader().replica_id].kill()
        assert cluster.client.wait_for_job(job.job_id).last_version == 12
