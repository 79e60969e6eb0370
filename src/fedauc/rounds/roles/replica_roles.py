"""A replica's part in another replica's rounds: helper, screener, or neither.

Its secrets exist only in memory, and end with the epoch. A single replica is its own peer.
"""

import logging

from fedauc.errors import FedaucError, describe_error
from fedauc.masking.helper import compute_plan_digest
from fedauc.masking.screener import Screener
from fedauc.masking.streams import KEY_BYTES, KeyPair
from fedauc.rounds.messages.environment import Environment
from fedauc.rounds.messages.role_messages import (
    EpochId,
    GroupsScreened,
    HelperResult,
    NoiseSeed,
    OpenSum,
    OpenWithheld,
    Ping,
    Pong,
    RoleFailure,
    RoleReply,
    RoleRequest,
    ScreenGroups,
)
from fedauc.rounds.messages.worker_messages import SetHelperSecrets
from fedauc.rounds.roles.helper import Helper

logger = logging.getLogger(__name__)


class ReplicaRoles:
    """Serves the newest epoch that a leader has announced for each model."""

    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._newest_epoch_ids: dict[str, EpochId] = {}  # By model name, as is the next.
        self._epochs: dict[str, _Epoch] = {}

    def handle_request(self, sender_id: int, message: RoleRequest) -> None:
        name, newest_ids = message.model_name, self._newest_epoch_ids
        if isinstance(message, Ping) and message.epoch_id > newest_ids.get(name, (0, 0)):
            self.stop_helper(name)
            self._epochs[name] = _Epoch(self._environment.select_model(name), sender_id, message)
            newest_ids[name] = message.epoch_id
        if (epoch := self._epochs.get(name)) and message.epoch_id == epoch.epoch_id:
            epoch.handle_request(sender_id, message)

    def handle_worker_message(self, message: HelperResult) -> None:
        if epoch := self._epochs.get(message.model_name):
            epoch.handle_worker_message(message)

    def stop_helper(self, model_name: str | None = None) -> None:
        """`model_name=None` selects all models."""
        for name, epoch in self._epochs.items():
            if model_name in (None, name):
                epoch.stop_helper()

    def end_job(self, model_name: str, job_id: int) -> None:
        if (epoch := self._epochs.get(model_name)) and epoch.job_id == job_id:
            self._epochs.pop(model_name).stop_helper()


class _Epoch:
    def __init__(self, environment: Environment, leader_id: int, first_ping: Ping) -> None:
        self.epoch_id, self.job_id = first_ping.epoch_id, first_ping.job_id
        self._environment = environment
        self._leader_id = leader_id
        self._secret = environment.draw_secret(KEY_BYTES)
        self._public_key = KeyPair(self._secret).public_key
        self._certificate_serial = environment.get_certificate_serial()
        self._signature = environment.sign_key(self._public_key)
        self._noise_seed = b""
        self._helper: Helper | None = None
        self._sent_count = self._received_count = 0
        self._is_intact = True

    def handle_request(self, sender_id: int, message: RoleRequest) -> None:
        """`message` belongs to this epoch."""
        if isinstance(message, Ping):
            self._handle_ping(message)
            return
        self._received_count += sender_id == self._leader_id
        try:
            if isinstance(message, NoiseSeed):
                if not self._noise_seed:
                    self._noise_seed = message.seed
                    self._send_pong()
            elif isinstance(message, ScreenGroups):
                self._screen_groups(message)
            elif self._helper is None:
                self._is_intact = False
            elif isinstance(message, OpenWithheld):
                self._send_reply(self._helper.open_withheld_values(message))
            else:
                self._helper.handle_request(message)
        except Exception as error:
            # Every replica would meet the same error, so it ends the job and not the replica.
            if not isinstance(error, FedaucError):
                logger.exception("job %d failed", self.job_id)
            reason = f"replica {self._environment.replica_id}: {describe_error(error)}"
            self._send_reply(RoleFailure(self.epoch_id, reason))

    def handle_worker_message(self, message: HelperResult) -> None:
        if self._helper is None or message.epoch_id != self.epoch_id:
            return
        if result := self._helper.handle_worker_message(message):
            self._send_reply(result)

    def stop_helper(self) -> None:
        """Erase the workers' keys. If this replica was the helper, the epoch cannot continue."""
        if self._helper:
            self._helper, self._is_intact = None, False
            self._environment.broadcast_message(SetHelperSecrets(None))

    def _handle_ping(self, ping: Ping) -> None:
        environment = self._environment
        self._is_intact &= ping.sent_count == self._received_count
        is_helper = ping.helper_id == environment.replica_id
        self._is_intact &= not is_helper or ping.helper_key == self._public_key
        # Members refuse `_signature` once its certificate has expired, so a renewal ends the epoch.
        if is_helper and environment.get_certificate_serial() != self._certificate_serial:
            self._is_intact = False
        if self._is_intact and is_helper:
            if self._helper is None:
                self._noise_seed = environment.draw_secret(KEY_BYTES)
                self._helper = Helper(environment, self._secret, self._noise_seed)
            for peer_id in self._list_possible_screeners():
                environment.send_to_peer(peer_id, NoiseSeed(self.epoch_id, self._noise_seed))
        self._send_pong()

    def _list_possible_screeners(self) -> list[int]:
        excluded_ids = self._environment.replica_id, self._leader_id
        return [id_ for id_ in self._environment.replica_ids if id_ not in excluded_ids]

    def _screen_groups(self, message: ScreenGroups) -> None:
        if not self._noise_seed:
            self._is_intact = False
            return
        request, engine = message.request, self._environment.engine
        screener = Screener(self._noise_seed, engine.screen_products)
        result = screener.screen_groups(request)
        plan_digest = compute_plan_digest(request.plan)
        opening = OpenSum(self.epoch_id, request.version, plan_digest, result.levels)
        if self._helper:
            self._helper.handle_request(opening)
        else:
            self._environment.send_to_peer(message.helper_id, opening)
        self._send_reply(GroupsScreened(self.epoch_id, request.version, result))

    def _send_reply(self, message: RoleReply) -> None:
        self._sent_count += 1
        self._environment.send_to_peer(self._leader_id, message)

    def _send_pong(self) -> None:
        pong = Pong(
            self.epoch_id,
            self._public_key,
            self._signature,
            bool(self._noise_seed),
            self._is_intact,
            self._sent_count,
            self._environment.has_workers(),
        )
        self._environment.send_to_peer(self._leader_id, pong)
