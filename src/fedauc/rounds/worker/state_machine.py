"""A worker's state machine. It admits member connections, and routes each message to its model.

A connection names one model. Only the `ModelWorker` of that model sends it anything but
`Leadership`, and only while the member has joined that model. Until then the connection gets the
same answers whether or not the model exists. The committed roster says who has joined. For a name
that it lacks, because `fedauc enroll` works offline, the certificate decides on the default model.
"""

import itertools
import secrets
from collections import defaultdict
from collections.abc import Callable

from fedauc.pki.identity import DEFAULT_MODEL
from fedauc.protocol.member_messages import (
    GetSchema,
    Leadership,
    MemberMessage,
    Notice,
    Schema,
    Subscribe,
    Unsubscribe,
    Unsubscribed,
    WorkerHost,
)
from fedauc.rounds.messages.role_messages import StartRound
from fedauc.rounds.messages.worker_messages import (
    ConfirmRead,
    CoordinatorMessage,
    NewKey,
    Presence,
    SetHelperSecrets,
    SetRoster,
    SetTerm,
    SetWorkerHosts,
    WorkerMessage,
)
from fedauc.rounds.worker.host_selection import select_worker_host
from fedauc.rounds.worker.member_link import MESSAGES_PER_MODEL, MemberLink, ProtocolError
from fedauc.rounds.worker.model_worker import ModelWorker, StartTask
from fedauc.training.contract.interface import Engine

NO_MODEL = ""  # In the `Presence` of a member that waits for its enrollment.


class WorkerStateMachine:
    """After a message, call `flush_updates`: at once if `is_flush_due`, else after a delay."""

    def __init__(
        self,
        engine: Engine,
        send: Callable[[WorkerMessage], None],
        draw_secret: Callable[[int], bytes] = secrets.token_bytes,
        start_task: StartTask | None = None,
    ) -> None:
        """Without `start_task`, each task runs at once."""

        def run_task(model_name: str, function: Callable[[], WorkerMessage | None]) -> None:
            if message := function():
                send(message)

        self._start_task = start_task or run_task
        self.models: dict[str, ModelWorker] = {}
        self._engine, self._send, self._draw_secret = engine, send, draw_secret
        self._links: dict[MemberLink, None] = {}
        self._roster = SetRoster([], {}, set())
        self._enrolled_names: set[str] = set()
        self._term = 0
        self._worker_hosts: list[WorkerHost] = []
        self._read_ids = itertools.count(1)
        # By member name: the subscriptions that wait for an enrollment.
        self._waiting: defaultdict[str, dict[MemberLink, Subscribe]] = defaultdict(dict)

    def get_model(self, name: str = DEFAULT_MODEL) -> ModelWorker:
        if name not in self.models:
            arguments = self._engine, self._send, self._draw_secret, self._read_ids
            self.models[name] = ModelWorker(name, *arguments, self._start_task)
        return self.models[name]

    def add_link(self, link: MemberLink) -> None:
        if reason := self._roster.allowlist.describe_refusal(link.identity):
            raise ProtocolError(reason)
        self._links[link] = None
        link.member_index, link.has_joined = self._find_membership(link)
        link.is_enrollment_revoked = link.name in self._roster.revoked_names
        link.worker_host = select_worker_host(link.name, self._worker_hosts)
        self._send_leadership(link)

    def remove_link(self, link: MemberLink) -> None:
        self._links.pop(link, None)
        self._end_subscription(link)

    def handle_member_message(self, link: MemberLink, message: MemberMessage) -> None:
        link.message_allowance -= 1
        if link.message_allowance < 0:
            raise ProtocolError(f"more than {MESSAGES_PER_MODEL} messages for one model")
        model = self._find_model(link)
        if isinstance(message, GetSchema):
            link.send(model.create_schema(self._find_ceilings(link)) if model else Schema())
        elif link not in self._links:
            return
        elif isinstance(message, Unsubscribe):
            self._end_subscription(link)
            link.send(Unsubscribed())
        elif isinstance(message, Subscribe):
            if self._term:
                self._add_subscriber(link, message)
        elif model:
            model.handle_member_message(link, message)

    def handle_coordinator_message(self, message: CoordinatorMessage) -> None:
        match message:
            case SetTerm():
                self._set_term(message.term)
            case SetWorkerHosts():
                self._set_worker_hosts(message.hosts)
            case SetRoster():
                self._set_roster(message)
            case ConfirmRead():
                for model in self.models.values():
                    model.subscriptions.confirm_read(message.read_id)
            case _:
                self.get_model(message.model_name).handle_coordinator_message(message)
        if isinstance(message, SetHelperSecrets | StartRound) and not self._term:
            for link in list(self._links):
                if link.model_name == message.model_name and link.has_joined:
                    link.message_allowance = MESSAGES_PER_MODEL
                    if isinstance(message, SetHelperSecrets):
                        self._send_leadership(link)

    def is_large_member(self, link: MemberLink) -> bool:
        """Such a member reads and computes longest, so it should receive each broadcast first."""
        return link.has_joined and link.name in self.get_model(link.model_name).large_names

    def is_flush_due(self) -> bool:
        """Return whether waiting for more updates would not make a flush cheaper per update."""
        models = [model for model in self.models.values() if model.has_unflushed_updates()]
        return not models or any(model.is_flush_due() for model in models)

    def flush_updates(self) -> None:
        for model in self.models.values():
            model.flush_updates()

    def _find_membership(self, link: MemberLink) -> tuple[int, bool]:
        """Return the values of `link.member_index` and `link.has_joined`."""
        if link.name not in self._enrolled_names:
            return -1, link.model_name == DEFAULT_MODEL and not link.identity.lacks_default_model
        index = self._roster.model_members.get(link.model_name, {}).get(link.name, -1)
        return index, index >= 0

    def _find_ceilings(self, link: MemberLink) -> tuple[int, int] | None:
        ceilings = self._roster.model_ceilings.get(link.model_name)
        return ceilings[link.member_index] if ceilings and link.member_index >= 0 else None

    def _find_model(self, link: MemberLink) -> ModelWorker | None:
        return self.get_model(link.model_name) if link.has_joined else None

    def _add_subscriber(self, link: MemberLink, message: Subscribe) -> None:
        if model := self._find_model(link):
            if (previous := model.subscriptions.links.get(link.name, link)) is not link:
                self._close_link(previous, f"member {link.name!r} subscribed on another connection")
            model.subscriptions.handle_member_message(link, message)
            return
        self._waiting[link.name][link] = message
        self._send(Presence(link.name, True, None, model_name=NO_MODEL))
        if self._enrolled_names:  # The cluster's first submission publishes the roster.
            text = f"the cluster does not list {link.name!r} for the model {link.model_name!r}"
            link.send(Notice(f"{text}; a new enrollment takes effect with the next job"))

    def _end_subscription(self, link: MemberLink) -> None:
        if model := self._find_model(link):
            model.subscriptions.remove_link(link)
        self._pop_waiting_subscription(link)

    def _pop_waiting_subscription(self, link: MemberLink) -> Subscribe | None:
        message = self._waiting.get(link.name, {}).pop(link, None)
        if message and not self._waiting[link.name]:
            del self._waiting[link.name]
            self._send(Presence(link.name, False, None, model_name=NO_MODEL))
        return message

    def _send_leadership(self, link: MemberLink) -> None:
        if self._term and self._roster.allowlist.is_new_key(link.identity):
            self._send(NewKey(link.identity))
        helper_key = self._get_helper_key(link)
        link.send(Leadership(self._term, worker_host=link.worker_host, helper_key=helper_key))

    def _get_helper_key(self, link: MemberLink) -> bytes:
        """A helper that lags behind the log may not know the member yet."""
        if self._term or link.member_index < 0:
            return b""
        return self.models[link.model_name].helper_shard.get_public_key()

    def _close_link(self, link: MemberLink, reason: str) -> None:
        self.remove_link(link)
        link.close(reason)

    def _set_roster(self, message: SetRoster) -> None:
        self._roster, self._enrolled_names = message, set(message.names)
        for name, member_indexes in message.model_members.items():
            self.get_model(name).member_indexes = member_indexes
        for link in list(self._links):
            link.is_enrollment_revoked = link.name in message.revoked_names
            member_index, has_joined = self._find_membership(link)
            if reason := message.allowlist.describe_refusal(link.identity):
                self._close_link(link, reason)
            elif link.has_joined and not has_joined:
                self._close_link(link, f"{link.name!r} has left the model {link.model_name!r}")
            elif link.member_index < 0 <= member_index:
                link.member_index, link.has_joined = member_index, True
                if subscription := self._pop_waiting_subscription(link):
                    self._add_subscriber(link, subscription)
                elif self._get_helper_key(link):
                    self._send_leadership(link)

    def _set_worker_hosts(self, hosts: list[WorkerHost]) -> None:
        self._worker_hosts = hosts
        for link in list(self._links):
            if (host := select_worker_host(link.name, hosts)) != link.worker_host:
                link.worker_host, link.message_allowance = host, MESSAGES_PER_MODEL
                self._send_leadership(link)

    def _set_term(self, term: int) -> None:
        self._term = term
        self._waiting.clear()
        for model in self.models.values():
            model.end_term()
        for link in list(self._links):
            link.updates, link.message_allowance = {}, MESSAGES_PER_MODEL
            self._send_leadership(link)
