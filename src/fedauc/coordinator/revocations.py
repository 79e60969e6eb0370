"""Exchanges revocation lists between replicas, which needs neither a leader nor a complete log."""

from fedauc.coordinator.peers import Peers, Topic
from fedauc.pki.revocation_list import RevocationList, decode_serials, encode_serials


class RevocationExchange:
    def __init__(self, revocations: RevocationList, peers: Peers) -> None:
        self._revocations, self._peers = revocations, peers
        self._reporting_peer_ids: set[int] = set()
        revocations.listeners.add(self._broadcast_list)
        peers.on_connect = self._send_list
        peers.handlers[Topic.REVOCATIONS] = self._merge_list

    async def add_operator_serials(self, serials: list[int]) -> None:
        """Return once `serials` are durable.

        They are ignored until this replica has a majority's lists, which may revoke the operator.
        """
        if 2 * len(self._reporting_peer_ids) >= len(self._peers.peer_ids):
            self._revocations.add_serials(serials)
            await self._revocations.flush_file()

    def _broadcast_list(self) -> None:
        for peer_id in self._peers.peer_ids:
            self._send_list(peer_id)

    def _send_list(self, peer_id: int) -> None:
        self._peers.send(peer_id, encode_serials(self._revocations.serials), Topic.REVOCATIONS)

    def _merge_list(self, peer_id: int, data: bytes) -> None:
        self._revocations.add_serials(decode_serials(data))
        self._reporting_peer_ids.add(peer_id)
