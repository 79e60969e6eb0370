"""The operator's promotions and rollbacks, and the final inspection of members' model files."""

from fedauc.pki.identity import DEFAULT_MODEL
from fedauc.protocol.operator_messages import ManualPromotion
from fedauc.rounds.replica.coordinator import Coordinator
from fedauc.rounds.state.model_state import ModelState
from fedauc.rounds.state.records import VersionPromoted
from fedauc.simulation.checker.events import ModelFileInspected, PromotionObserved
from fedauc.simulation.recording import Recorder, summarize_model
from testing.deterministic.member_host import MemberHost
from testing.deterministic.model_store import CHECK_INTERVAL_SECONDS
from testing.deterministic.scheduler import Scheduler

PROMOTION_PROBABILITIES = 0.01, 0.1, 0.5  # Per step of the operator. A schedule draws one.
RETRY_PROBABILITY = 0.2
MAX_CHECK_COUNT = 60  # Until the files are inspected although they differ.


class PromotionWorkload:
    def __init__(
        self,
        scheduler: Scheduler,
        recorder: Recorder,
        members: list[MemberHost],
        model_name: str = DEFAULT_MODEL,
    ) -> None:
        self.is_active, self._model_name = True, model_name
        self._scheduler, self._recorder, self._members = scheduler, recorder, members
        self._probability = scheduler.random.choice(PROMOTION_PROBABILITIES)
        self._requests: list[ManualPromotion] = []

    def run_operator_step(self, coordinator: Coordinator) -> None:
        """Read the promoted version, and sometimes promote any version or repeat a request."""
        state = coordinator.state.get_model(self._model_name)
        scheduler, requests = self._scheduler, self._requests
        self._recorder.emit(
            PromotionObserved(
                scheduler.now, coordinator.state.applied_index, state.promoted_version
            )
        )
        if not (self.is_active and state.version and scheduler.draw_boolean(self._probability)):
            return
        if requests and scheduler.draw_boolean(RETRY_PROBABILITY):
            request = scheduler.random.choice(requests)
        else:
            version = scheduler.random.randint(1, state.version)
            request = ManualPromotion(version, "admin", scheduler.now, str(len(requests)))
            requests.append(request)
        coordinator.propose_record(VersionPromoted(request, state.name))

    def return_members_to_replica(self, replica_id: int) -> None:
        """Once another leader has had time to promote, close the members' other connections."""

        def close_connections(member: MemberHost) -> None:
            if self._scheduler.draw_boolean(0.5):
                member.crash()
            for connection in member.connections:
                if connection.replica_id != replica_id:
                    connection.close("reset")

        for member in 2 * self._members:
            seconds = self._scheduler.random.uniform(1.5, 4.5)
            self._scheduler.call_later(seconds, close_connections, member)

    def damage_model_file(self) -> None:
        self._scheduler.random.choice(self._members).model_store.inject_fault()

    def inspect_model_files(self, state: ModelState, log_index: int) -> None:
        """`state` must hold the last promotion."""

        def summarize_file(member: MemberHost) -> tuple[int, int]:
            return summarize_model(member.model_store.read_model())

        for _ in range(MAX_CHECK_COUNT):
            summaries = set(map(summarize_file, self._members))
            if [version for version, _ in summaries] == [state.promoted_version]:
                break
            self._scheduler.run_for(CHECK_INTERVAL_SECONDS)
        for member in self._members:
            source = self._scheduler.now, member.name, log_index
            self._recorder.emit(ModelFileInspected(*source, *summarize_file(member)))
