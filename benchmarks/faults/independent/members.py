"""Runs production members in one process, and records what they send, receive and adopt."""

import asyncio
import json
import os
import random
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from benchmarks.faults.independent.events import EventWriter, hash_values, select_coordinates
from benchmarks.faults.independent.settings import Settings, load_settings
from fedauc.algorithms.parallel import start_threads
from fedauc.deployment.config import MemberConfig, load_member_config
from fedauc.member.member import Member
from fedauc.process import run_service
from fedauc.protocol import member_messages as messages
from fedauc.protocol.compressed_spec import decompress_spec
from fedauc.simulation.attacks.coalition import Coalition, HostileSpec

RETRY_PROBABILITY = 0.05
COUNTING_ROUND_COUNT = 3
coalitions: dict[int, Coalition] = {}  # By job ID.


def describe_model(model: messages.RoundModel) -> dict[str, object]:
    content = hash_values(model.broadcast, model.gradient_norms, model.increments)
    return {
        "job_id": model.job_id,
        "version": model.version,
        "digest": model.digest,
        "content": content if model.broadcast is not None else None,
    }


class RecordedUpdate:
    """Wraps a member's update, and keeps a sample of its integers before they are masked."""

    def __init__(self, update, model: messages.RoundModel, member: "RecordedMember") -> None:
        self._update, self._model, self._member = update, model, member

    def __getattr__(self, name: str) -> object:
        return getattr(self._update, name)

    def encode_gradients(self, codec, rounding_seed: int):
        update, member = self._update, self._member
        values = update.encode_gradients(codec, rounding_seed)
        count = member.settings.count_coordinates()
        indexes = select_coordinates(values.shape[1], self._model.version, count)
        member.encoded_fields = {
            "base": describe_model(self._model),
            "row_counts": [int(item) for item in update.row_counts],
            "batch_sizes": [int(item) for item in update.batch_sizes],
            "score_counts": [len(codes) for codes in update.score_codes],
            "score_hashes": [hash_values(codes.tobytes()) for codes in update.score_codes],
            "integers": values[:, indexes].tobytes(),
        }
        return values


class RecordedMember(Member):
    def __init__(
        self, config: MemberConfig, executor, settings: Settings, writer: EventWriter
    ) -> None:
        super().__init__(config, executor)
        self.settings, self._writer, self._member_name = settings, writer, config.directory.name
        self.encoded_fields: dict[str, object] | None = None
        self._adopted_model = self._previous_update = None
        submit_update = self.session.submit_update
        self.session.submit_update = lambda model, update: submit_update(
            model, RecordedUpdate(update, model, self)
        )
        self.write_event("start")

    def write_event(self, kind: str, **fields: object) -> None:
        model_name = self.config.model_name
        self._writer.write_event(kind, member=self._member_name, model=model_name, **fields)

    def create_trainer(self, assignment: messages.Assignment, checked):
        specs = self.settings.assign_attacks() if "attacked" in assignment.job_name else {}
        if self._member_name not in specs:
            return super().create_trainer(assignment, checked)
        coalition = coalitions.setdefault(
            assignment.job_id,
            Coalition(
                self.settings.data_directory / self.config.model_name,
                {name: HostileSpec(attacks) for name, attacks in specs.items()},
                self.settings.seed,
            ),
        )
        spec = decompress_spec(assignment.compressed_spec)
        return coalition.create_trainer(
            self._member_name, assignment.plan, spec, assignment.label, checked.encode_all_rows(), 1
        )

    def send_message(self, replica_id: int, message: messages.MemberMessage) -> None:
        outgoing = [message]
        if isinstance(message, messages.Update):
            fields, self.encoded_fields = self.encoded_fields, None
            if coalition := coalitions.get(message.job_id):
                outgoing = coalition.change_messages(self._member_name, outgoing)
            for update in outgoing:
                self.write_event(
                    "update",
                    job_id=update.job_id,
                    base_version=update.base_version,
                    digest=messages.compute_payload_digest(update.payload),
                    values=fields if update.payload == message.payload else None,
                )
            previous, self._previous_update = self._previous_update, message
            if random.random() < RETRY_PROBABILITY and previous and not coalition:
                is_same_epoch = previous.helper_key == message.helper_key
                outgoing = [previous] * is_same_epoch + [message, message]
                self.write_event("retry")
        for item in outgoing:
            super().send_message(replica_id, item)

    def handle_message(self, replica_id: int, message: messages.ReplicaMessage) -> None:
        if isinstance(message, messages.Proposal):
            self._trigger_fault(replica_id, "proposal")
            iterate = message.iterate
            if 1 <= iterate.increment_count <= COUNTING_ROUND_COUNT and iterate.job_id % 2:
                self._trigger_fault(replica_id, "counting")
        elif isinstance(message, messages.HelperKey) and message.repeated_model:
            self._trigger_fault(replica_id, "repetition")
        if isinstance(message, messages.Reply):
            if receipt := message.receipt:
                names = "job_id", "base_version", "status", "digest", "detail"
                self.write_event("receipt", **{name: getattr(receipt, name) for name in names})
            if model := message.model:
                fields = {"job_id": model.job_id, "version": model.version, "digest": model.digest}
                self.write_event("received", **fields)
        elif not isinstance(message, messages.Leadership | messages.Notice):
            job_id = getattr(getattr(message, "iterate", message), "job_id", None)
            self.write_event("message", type=type(message).__name__, job_id=job_id)
        super().handle_message(replica_id, message)
        if (model := self.session.model) is not self._adopted_model and model:
            self._adopted_model = model
            self.write_event("adopted", **describe_model(model))

    def _trigger_fault(self, replica_id: int, name: str) -> None:
        """Signal the leader at this moment of the protocol, if the campaign has requested it."""
        path = self.settings.directory / f"trigger-{name}"
        with suppress(FileNotFoundError, ProcessLookupError):
            claimed_path = path.rename(path.with_suffix(".claimed"))
            pids = json.loads(path.with_name("replica-pids.json").read_text())
            os.killpg(pids[replica_id], int(claimed_path.read_text()))
            self.write_event("trigger", name=name, replica_id=replica_id)


async def serve_members(settings: Settings, names: list[str]) -> None:
    executor, writer = ThreadPoolExecutor(1), EventWriter(settings.directory, "members")
    async with asyncio.TaskGroup() as tasks:
        for name in names:
            config = load_member_config(settings.consortium_directory / "members" / name)
            for model_name in config.list_model_names():
                member = RecordedMember(config.select_model(model_name), executor, settings, writer)
                tasks.create_task(member.run())
            await asyncio.sleep(0.02)  # Spreads the handshakes.


if __name__ == "__main__":
    start_threads()
    run_service(serve_members(load_settings(Path(sys.argv[1])), sys.argv[2:]))
