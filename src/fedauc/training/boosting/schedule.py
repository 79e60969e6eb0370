"""The boosting stage's stopping rules.

Its score is the total gain that the members' sums have shown. They have far more rows than the
validation data, which cannot resolve the late gains. See journal/decisions/one-stopping-rule.md.
"""

from fedauc.training.leader.stopping import MIN_WAITING_ROUND_COUNT, Schedule, StoppingRule

WINDOW_SIZE, MIN_GAIN = 4, 0.00005
MIN_PROVEN_GAIN = 0.008  # With a smaller total, the validation rows must confirm the rules.
# A split needs a member's rows in one round, and its rule's value needs them in the next.
SLOW_MEMBER_ROUND_COUNT = 12
PROMPT_RULE = StoppingRule(0, WINDOW_SIZE, MIN_GAIN)
# A stage that keeps the network and the rules only follows one day's drift. Its search needs these
# rounds to find that drift, and a larger gain shows a change that deserves more of them.
WARM_START_RULE = StoppingRule(10, WINDOW_SIZE, 0.004)
MAX_WARM_START_ROUND_COUNT = 40  # Hostile members can keep up such a gain.
WAITING_RULE = StoppingRule(SLOW_MEMBER_ROUND_COUNT, 1, float("inf"))


def create_schedule(
    min_round_count: int, round_limit: int, keeps_network: bool = False
) -> Schedule:
    if keeps_network and min_round_count < round_limit:
        round_limit = max(min(round_limit, MAX_WARM_START_ROUND_COUNT), min_round_count)
    waiting_count = min(max(round_limit // 6, MIN_WAITING_ROUND_COUNT), SLOW_MEMBER_ROUND_COUNT)
    rule = WARM_START_RULE if keeps_network else PROMPT_RULE
    rules = (rule, rule, WAITING_RULE) if min_round_count < round_limit else ()
    return Schedule(rules, [0, round_limit - waiting_count, round_limit], min_round_count)
