"""Carries the replicas' role messages as a connection does: in order, or not at all.

A replica sends on its newest connection. So with `Cluster.reconnection_probability`, a message is
the last one of its connection, and later messages can overtake it.
"""

from collections.abc import Mapping

from fedauc.rounds.messages.role_messages import RoleMessage
from testing.deterministic.cluster import Cluster, list_machines
from testing.deterministic.coordinator_host import CoordinatorHost
from testing.deterministic.privacy_checker import PrivacyChecker

_RESET_SHARE = 0.1  # Of the lost or long-delayed packets. A stream hides the others.


class RoleNetwork:
    def __init__(self, cluster: Cluster, hosts: Mapping[int, CoordinatorHost]) -> None:
        self.checker = PrivacyChecker()
        self._cluster, self._hosts = cluster, hosts
        self._delivery_times: dict[tuple[int, int], float] = {}

    def send(self, sender_index: int, receiver_id: int, message: RoleMessage) -> None:
        sender = self._hosts[sender_index]
        generation = sender.generation
        self.checker.check_role_message(sender.process.replica_id, receiver_id, message)
        scheduler, conditions = self._cluster.scheduler, self._cluster.conditions
        link = sender_index, list_machines(generation)[generation.replica_ids.index(receiver_id)]
        is_dropped = scheduler.now < conditions.drop_times.get(link, 0.0)
        if is_dropped or scheduler.draw_boolean(_RESET_SHARE * conditions.loss_probability):
            return
        delay_seconds = scheduler.random.random() * conditions.max_delay_seconds
        if scheduler.draw_boolean(_RESET_SHARE * conditions.long_delay_probability):
            delay_seconds = scheduler.draw_duration(0.05, 4.0)
        time = self._delivery_times[link] = max(
            scheduler.now + delay_seconds,
            conditions.hold_times.get(link, 0.0),
            self._delivery_times.get(link, 0.0),
        )
        probability = self._cluster.reconnection_probability
        if probability and scheduler.draw_boolean(probability):
            self._cluster.counts["reconnection of a role link"] += 1
            time += scheduler.draw_duration(0.001, 0.5)
            del self._delivery_times[link]
        scheduler.call_at(time, self._deliver_message, sender, link[1], message)

    def _deliver_message(self, sender: CoordinatorHost, index: int, message: RoleMessage) -> None:
        host, sender_id = self._hosts.get(index), sender.process.replica_id
        if host and host.generation.digest == sender.generation.digest:
            host.process.execute_action(host.handle_peer_message, sender_id, message)
