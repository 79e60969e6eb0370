"""Measures how full flow control keeps a simulated link, on virtual time.

Each row has the time that a round's bytes need on the link, the collection time of the first round
and the median and largest of the later ones, and the packets lost in the first and later rounds.
"""

from statistics import median

from testing.deterministic.false_reports import FALSE_REPORTS
from testing.deterministic.round_traffic import RoundTraffic, TrafficSettings

ROUND_COUNT = 8
CASES = {
    "1 Gbit/s": TrafficSettings(),
    "1 Gbit/s, 27 KB updates": TrafficSettings(update_bytes=27_000, model_bytes=14_000),
    "1 Gbit/s, 1.1 MB updates": TrafficSettings(1000, 300, 7, 254_000, 1_136_000),
    "1 Gbit/s, large models": TrafficSettings(model_bytes=254_000),
    "1 Gbit/s, 12 members": TrafficSettings(member_count=12),
    "1 Gbit/s, 250 members": TrafficSettings(member_count=250),
    "1 Gbit/s, 300 ms": TrafficSettings(round_trip_seconds=(0.3,)),
    "1 Gbit/s, 2 ms": TrafficSettings(round_trip_seconds=(0.002,)),
    "1 Gbit/s, 20 ms jitter": TrafficSettings(jitter_seconds=0.02),
    "1 Gbit/s, 80 ms jitter": TrafficSettings(jitter_seconds=0.08),
    "1 Gbit/s, 10% slow links": TrafficSettings(slow_link_count=100),
    "1 Gbit/s, compute to 1 s": TrafficSettings(max_compute_seconds=1.0),
    "1 Gbit/s, 6 other downloads": TrafficSettings(foreign_stream_count=6),
    **{
        f"1 Gbit/s, 5% {name}": TrafficSettings(hostile_count=50, false_reports=reports)
        for name, reports in FALSE_REPORTS.items()
    },
    "10 Gbit/s": TrafficSettings(10_000),
    "100 Mbit/s": TrafficSettings(100, 300),
    "10 Mbit/s": TrafficSettings(10, 30),
    "1 Mbit/s": TrafficSettings(1, 12, record_bytes=100_000),
}


def main() -> None:
    print("| Case | Bound, s | First | Median | Largest | Lost: first | Later |")
    print("|---|---|---|---|---|---|---|")
    for name, settings in CASES.items():
        traffic = RoundTraffic(settings)
        first_seconds, first_losses = traffic.run_round()[-1], traffic.count_lost_packets()
        seconds = [traffic.run_round()[-1] for _ in range(ROUND_COUNT - 1)]
        times = traffic.compute_min_seconds(), first_seconds, median(seconds), max(seconds)
        cells = [name, *(f"{value:.2f}" for value in times), first_losses]
        print("|", " | ".join(map(str, [*cells, traffic.count_lost_packets() - first_losses])), "|")


if __name__ == "__main__":
    main()
