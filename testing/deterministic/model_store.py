"""A member's model file on a virtual disk, which can fill up or damage it."""

import msgspec

from fedauc.protocol.promoted_model import PromotedModel, decode_stored_model, encode_stored_model
from fedauc.simulation.recording import RecordedFollower, Recorder
from testing.deterministic.scheduler import Process, Scheduler

CHECK_INTERVAL_SECONDS = 1.0


class VirtualModelStore:
    """A `ModelStore` that outlives the member's process, and the follower of that process."""

    def __init__(self, scheduler: Scheduler, name: str, recorder: Recorder) -> None:
        self._scheduler, self._name, self._recorder = scheduler, name, recorder
        self._data = b""
        self._full_until = 0.0

    def read_model(self) -> bytes:
        return self._data

    def write_model(self, promoted: PromotedModel) -> bool:
        if has_space := self._scheduler.now >= self._full_until:
            self._data = promoted.data
        return has_space

    def withdraw_model(self) -> None:
        self._data = b""

    def start_follower(self, process: Process) -> bytes:
        """Return the digest for `MemberSession.promoted_digest`, as `handle_promotion` does."""
        self._follower = RecordedFollower(self._name, self, self._recorder)
        self._check_periodically(process)
        return self._follower.promoted.digest

    def handle_promotion(self, message: PromotedModel) -> bytes:
        self._follower.handle_promotion(message)
        self._update_store()
        return self._follower.promoted.digest

    def inject_fault(self) -> None:
        action = self._scheduler.random.choice(("fill", "damage", "delete"))
        if action == "fill":
            self._full_until = self._scheduler.now + self._scheduler.draw_duration(0.5, 8.0)
        elif action == "delete":
            self._data = b""
        elif self._data:
            model = decode_stored_model(self._data)
            weights = model.weights[:-4] + b"\x01\x02\x03\x04"
            self._data = encode_stored_model(msgspec.structs.replace(model, weights=weights))

    def _check_periodically(self, process: Process) -> None:
        self._update_store()
        process.call_later(CHECK_INTERVAL_SECONDS, self._check_periodically, process)

    def _update_store(self) -> None:
        if promoted := self._follower.update_store():
            self._follower.observe_write(promoted)
