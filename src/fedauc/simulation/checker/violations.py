"""The rules that a history can violate. docs/reference/guarantees.md maps them to the promises."""

from collections import Counter
from typing import Literal

MAX_MESSAGES_PER_RULE = 10

Rule = Literal[
    "record-format",
    "version-chain",
    "durability",
    "monotonic-reads",
    "linearizable-read",
    "at-most-once",
    "update-origin",
    "update-age",
    "update-base",
    "receipt",
    "evaluation",
    "member-quorum",
    "replica-majority",
    "metrics",
    "increments",
    "coefficients",
    "aggregate",
    "sum-noise",
    "score-pool",
    "role-separation",
    "model-isolation",
    "promotion-evidence",
    "promotion-read",
    "model-file-origin",
    "model-file-order",
    "model-file-convergence",
]


class Violations:
    def __init__(self) -> None:
        self._messages: list[str] = []
        self._counts: Counter[Rule] = Counter()

    def add_violation(self, rule: Rule, detail: str) -> None:
        self._counts[rule] += 1
        if self._counts[rule] <= MAX_MESSAGES_PER_RULE:
            self._messages.append(f"{rule}: {detail}")

    def list_messages(self) -> list[str]:
        return self._messages + [
            f"{rule}: {count - MAX_MESSAGES_PER_RULE} more violations"
            for rule, count in self._counts.items()
            if count > MAX_MESSAGES_PER_RULE
        ]
