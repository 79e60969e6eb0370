"""Collection times with credit, and with paced models in its place, on virtual links.

    python -m experiments.paced_models.compare

With paced models, a worker sends a model once its inbound rate admits the expected update, and the
member uploads without asking. The prototype knows each update's size in advance, and keeps the rate
controller. Half of the members upload to a helper, which sends no model and so cannot pace. The
leader therefore reserves half an update per member, as if the helper's link equalled its own.
The first round uses credit in both designs, because the controller's start-up is tuned for it.
"""

from functools import partial
from statistics import median

from fedauc.transport.credit import UNLIMITED_BYTES
from fedauc.transport.link import Transfer
from testing.deterministic.links import Endpoint, Machine, connect_endpoints
from testing.deterministic.scheduler import Scheduler

WORKER_COUNT, ROUND_COUNT, ROUND_TRIP_SECONDS = 7, 7, (0.03, 0.055, 0.08)
# Members, model bytes, update bytes, the longest computation in seconds, the helper's Mbit/s.
CASES = {
    "mixed-1000": (1000, 19_000, 106_000, 0.03, 1000),
    "card_window, boosting": (300, 12_000, 130_000, 0.15, 1000),
    "card_window, network": (300, 120_000, 890_000, 0.3, 1000),
    "mixed-1000, helper at 300 Mbit/s": (1000, 19_000, 106_000, 0.03, 300),
}


def run_rounds(is_paced, member_count, model_bytes, update_bytes, compute_seconds, megabits):
    scheduler, members = Scheduler(0), []
    machines = [Machine(scheduler, rate * 125_000, WORKER_COUNT) for rate in (1000, megabits)]
    workers = [[item.create_process(True) for _ in range(WORKER_COUNT)] for item in machines]
    for index in range(member_count):
        member, seconds = Endpoint(member_name=str(index)), ROUND_TRIP_SECONDS[index % 3]
        pair = [scheduler.random.choice(items) for items in workers]
        ends = [connect_endpoints(scheduler, worker, member, seconds) for worker in pair]
        # A few members are far larger than the rest.
        members.append((pair[0], ends, compute_seconds * scheduler.random.random() ** 4))
    scheduler.run_for(2)

    def send_model(index, arrivals):
        _, ends, seconds = members[index]
        upload = partial(ends[index % 2].peer.send, update_bytes, partial(arrivals.append, index))
        ends[0].send(model_bytes, partial(scheduler.call_later, seconds, upload))

    def pace_model(index, arrivals):
        waiting = [update_bytes // 2]

        def admit_bytes(byte_count):
            waiting[0] -= byte_count
            if not waiting[0]:
                send_model(index, arrivals)

        transfer = Transfer(lambda: waiting[0], admit_bytes, scheduler.random.random())
        members[index][0].link.inbound.add_transfer(transfer)

    durations = []
    for round_index in range(ROUND_COUNT):
        start_time, arrivals = scheduler.now, []
        for index in range(member_count):
            (pace_model if is_paced and round_index else send_model)(index, arrivals)
        scheduler.run_until(lambda a=arrivals: len(a) == member_count, "a round", 1e3, 0.005)
        durations.append(scheduler.now - start_time)
        for _, ends, _ in members if is_paced and not round_index else []:
            for end in ends:
                end.flow._credit_bytes = UNLIMITED_BYTES
                scheduler.call_later(0.1 * scheduler.random.random(), end.flow.send_report)
        scheduler.run_for(0.25)
    losses = sum(machine.downlink.lost_packet_count for machine in machines)
    return f"{median(durations[1:]):.2f} | {max(durations[1:]):.2f} | {losses}"


if __name__ == "__main__":
    print("| Case | Design | Median, s | Longest, s | Lost packets |\n" + "|---" * 5 + "|")
    for name, case in CASES.items():
        for design in ("Credit", "Paced models"):
            print(f"| {name} | {design} | {run_rounds(design != 'Credit', *case)} |", flush=True)
