"""Replicas that exchange their contacts learn of each renewal, also after wrong clocks."""

import random
from types import SimpleNamespace

import pytest

from fedauc.coordinator.monitoring import contacts
from fedauc.pki.identity import Identity
from fedauc.rounds.state.replicated_state import ClusterState

REPLICA_IDS, YEAR_SECONDS = (0, 1, 2), 365 * 86_400


class ContactExchange:
    """Three replicas' `Contacts` with their own clocks. Messages arrive at once."""

    def __init__(self, directory):
        self.true_time, self.clock_offsets, self._current_id = 100.0 * YEAR_SECONDS, [0] * 3, 0
        self._credentials = [SimpleNamespace() for _ in REPLICA_IDS]
        self._peers, self.replicas = [], []
        for replica_id, credentials in enumerate(self._credentials):
            (directory / str(replica_id)).mkdir()
            config = SimpleNamespace(
                directory=directory / str(replica_id),
                credentials=credentials,
                get_generation=lambda: SimpleNamespace(replica_ids=REPLICA_IDS),
            )
            peer_ids = [item for item in REPLICA_IDS if item != replica_id]
            peers = SimpleNamespace(handlers={}, peer_ids=peer_ids, send=self._send_message)
            self._peers.append(peers)
            self.replicas.append(contacts.Contacts(config, ClusterState(), peers, lambda: None, id))
        self.coroutines = [replica.run() for replica in self.replicas]

    def get_time(self):
        return self.true_time + self.clock_offsets[self._current_id]

    def present_certificates(self, serial, expires_at):
        """Give each replica a new certificate, and connect an operator with one to each."""
        for replica_id, replica in enumerate(self.replicas):
            self._current_id = replica_id
            identity = Identity("replica", str(replica_id), serial, expires_at)
            self._credentials[replica_id].identity = identity
            replica.record_control_connection(Identity("operator", "admin", serial, expires_at))

    def run_intervals(self, generator):
        for _ in range(3):
            for replica_id in generator.sample(REPLICA_IDS, 3):
                self._current_id, self.true_time = replica_id, self.true_time + 2
                self.coroutines[replica_id].send(None)

    def _send_message(self, peer_id, data, topic):
        sender_id, self._current_id = self._current_id, peer_id
        self._peers[peer_id].handlers[topic](sender_id, data)
        self._current_id = sender_id


@pytest.mark.parametrize("seed", range(20))
def test_replicas_learn_of_a_renewal_after_wrong_clocks(seed, tmp_path, monkeypatch):
    generator, exchange = random.Random(seed), ContactExchange(tmp_path)
    clock = SimpleNamespace(time=exchange.get_time, monotonic=lambda: 0.0)
    monkeypatch.setattr(contacts, "time", clock)
    monkeypatch.setattr(contacts, "REFRESH_SECONDS", 0)
    exchange.clock_offsets = [generator.randint(-9, 9) * YEAR_SECONDS for _ in REPLICA_IDS]
    exchange.present_certificates(1, exchange.true_time + 86_400)
    exchange.run_intervals(generator)
    # The corrected clocks can keep an offset.
    exchange.clock_offsets = [generator.choice([0, 0, -60, 60, 3600]) for _ in REPLICA_IDS]
    exchange.run_intervals(generator)
    exchange.true_time += 7200
    exchange.present_certificates(2, expires_at := exchange.true_time + YEAR_SECONDS)
    exchange.run_intervals(generator)
    expiries = [
        item.expires_at for replica in exchange.replicas for item in replica.list_expiries()
    ]
    for coroutine in exchange.coroutines:
        coroutine.close()
    assert expiries == [expires_at] * 6
