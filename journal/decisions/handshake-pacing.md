# Pacing TLS handshakes

**Problem.** Handshakes precede a connection's credit. The handshakes of 1,000 members overflowed a link of 5 Mbit/s, and the lost
heartbeats deposed the leader. The only defence was a longer election timeout from eight unfinished handshakes on, which
eight stalled anonymous sockets triggered too.

## Options

In the deterministic simulator, 1,000 members dial three replicas within 1 s. A handshake is four flights of 6 KB in all.

| Option | Seeds with an election at 5 Mbit/s, of 12 | Last handshake at 1 Gbit/s, s |
|---|---|---|
| No pacing | 8 | 1.1 |
| A rate that starts at 40 per second, grows by e every 0.25 s, and falls with retransmissions | 4 | 1.1 |
| The same, every 0.33 s | 2 | 1.4 |
| Every 0.5 s | 3 | 1.9 |
| Every 1 s | 0 | 3.2 |
| **60% of the capacity that the last job measured; no limit without a measurement** | 0; 8 without a measurement | 1.1 |

My first choice was the loss-based rate (`experiments/upload_pacing/loss_based_handshakes.py`), because it needs no earlier job. A loss shows only
after its retransmission, and by then the rate has overshot. The growth that is safe at 5 Mbit/s would add 2 s to every restart on a fast link.

Two options were rejected without a trial. A handshake's duration is a faster signal, but includes the member's CPU time and any proxy's distance.
A fixed window that suits 5 Mbit/s takes 25 s for 10,000 members.

The measured capacity covers the case that matters. A storm meets a leader when members return to a replica that kept running.
A replica that has restarted is a follower, or all have restarted and need an election anyway. `tests/known_issues/test_handshake_elections.py` keeps that case.

## Details

- The measurement is the peak rate while many members filled the link. It was 0.83 to 1.48 times the true capacity on four virtual links, hence the 60%.
  It survives the reset of an idle link, and rises when a later job delivers more.
- The newest handshake starts first. A full listener evicts the oldest, which in arrival order would always be the one in progress.
- A socket counts once its whole ClientHello has arrived, because the replica sends nothing earlier. The link is overloaded while
  handshakes exceed their share, or 1 Mbit/s without a measurement. So an anonymous peer must really load the link to lengthen the timeout.

None of this was run on a real limited link.

## Tests

They are in `tests/transport/test_handshake_pacer.py`. Names omit `test_`.

| Former test | Outcome |
|---|---|
| `stalled_anonymous_handshakes_do_not_lengthen_the_election_timeout` | Passes, for five lengths of the hello. It includes the former `idle_sockets_without_a_certificate_...` |
| `handshakes_wait_for_the_capacity_of_the_link` | Passes on a measured link. It had used an unmeasured one |
| `handshakes_within_one_second_cause_no_election` | Passes on a measured link, and stays an expected failure on an unmeasured one |
| `many_unfinished_handshakes_count_as_overload` | Sends whole hellos instead of one byte |
