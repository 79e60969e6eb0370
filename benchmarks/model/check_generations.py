"""Run Spin on generations.pml. Exit 1 if any outcome is unexpected. Needs `spin` and `gcc`.

python -m benchmarks.model.check_generations           # all checks
python -m benchmarks.model.check_generations no-seal   # one, with its counterexample
"""

import argparse
import re
import shutil
import subprocess
import tempfile
from dataclasses import dataclass, replace
from pathlib import Path

MODEL_PATH = Path(__file__).with_name("generations.pml")
MEMORY_LIMIT_MIB = 5000
ALL_MACHINES = (0, 1, 2, 3, 4, 5)

MachineSet = tuple[int, ...]


@dataclass(frozen=True)
class Check:
    voter_count: int = 3
    machine_count: int = 3
    key_count: int = 6
    campaigns: int = 2
    proposals: int = 1
    rollbacks: int = 1
    intact_restarts: int = 0
    planned_changes: int = 0
    forced_changes: int = 0
    planned_sets: tuple[MachineSet, ...] = ()
    forced_sets: tuple[MachineSet, ...] = ()
    restored_set: MachineSet = ()
    candidate_set: MachineSet = ALL_MACHINES
    faulty_set: MachineSet = ALL_MACHINES
    fetches_logs: bool = False
    flags: tuple[str, ...] = ()
    expected: str = "safe"


def add_mutation(check: Check, flag: str) -> Check:
    return replace(check, flags=(*check.flags, flag), expected="loss")


THREE = Check(proposals=2, faulty_set=(0, 1), fetches_logs=True)
TWO_ROLLBACKS = Check(rollbacks=2, proposals=0)
FIVE = Check(5, 5, campaigns=1, candidate_set=(0, 1), faulty_set=(0, 1, 2))
REPLACEMENT = Check(
    machine_count=4, planned_changes=1, planned_sets=((0, 1, 3),), faulty_set=(1, 3)
)
MOVE = Check(
    machine_count=5,
    planned_changes=1,
    planned_sets=((1, 3, 4),),
    candidate_set=(2, 3, 4),
    faulty_set=(1,),
)
SURVIVORS = Check(forced_changes=1, forced_sets=((0, 1), (1, 2)), fetches_logs=True)
RESTORE = Check(
    machine_count=6,
    key_count=3,
    forced_changes=1,
    forced_sets=((3, 4, 5),),
    restored_set=(3,),
    candidate_set=(1, 4, 5),
    faulty_set=(3,),
)
TWO_RESTORES = replace(
    RESTORE,
    forced_changes=2,
    forced_sets=((3, 4), (1, 5)),
    restored_set=(3, 5),
    candidate_set=(2, 4, 5),
    rollbacks=0,
)
ARCHIVE = replace(TWO_RESTORES, flags=("WAITS_FOR_ARCHIVE",))
CLONE = Check(machine_count=4, key_count=3, rollbacks=0, intact_restarts=2, flags=("RUNS_CLONE",))

SAFE_CHECKS = {
    "two-voters": Check(2, 2, campaigns=3, rollbacks=2, intact_restarts=1, fetches_logs=True),
    "three-voters": THREE,
    "three-voters-three-elections": Check(campaigns=3, rollbacks=0, fetches_logs=True),
    "three-voters-two-rollbacks": TWO_ROLLBACKS,
    "four-voters": Check(4, 4, candidate_set=(1, 2), faulty_set=(0, 1, 3)),
    "five-voters": FIVE,
    "five-voters-two-elections": replace(FIVE, campaigns=2, candidate_set=(1, 2)),
    "one-clone": CLONE,
    "one-clone-of-five": replace(
        CLONE, voter_count=5, machine_count=6, key_count=5, campaigns=1, faulty_set=(0,)
    ),
    "replacement": REPLACEMENT,
    "replacement-of-leader": replace(
        REPLACEMENT, planned_sets=((1, 2, 3),), faulty_set=(0, 1, 3), fetches_logs=True
    ),
    "replacement-of-two": MOVE,
    "three-to-five": replace(
        MOVE, planned_sets=((0, 1, 2, 3, 4),), campaigns=1, candidate_set=(0, 2, 3)
    ),
    "competing-changes": replace(
        MOVE,
        planned_changes=2,
        planned_sets=((0, 3), (1, 4)),
        campaigns=3,
        proposals=0,
        rollbacks=0,
        candidate_set=(1, 3, 4),
    ),
    "survivors": SURVIVORS,
    "three-survivors-of-five": replace(
        FIVE, forced_changes=1, forced_sets=((2, 3, 4),), candidate_set=(1, 2), faulty_set=(3,)
    ),
    "planned-and-forced": replace(
        REPLACEMENT,
        forced_changes=1,
        forced_sets=((1, 2), (1, 3)),
        candidate_set=(2, 3),
        faulty_set=(1,),
        proposals=0,
    ),
    "restore": RESTORE,
    "two-restores": TWO_RESTORES,
    "archive": ARCHIVE,
}
# Each has the bounds of a safe check, and differs from it only by its flag.
MUTATIONS = {
    "no-spare-vote": add_mutation(THREE, "NO_SPARE_VOTE"),
    "no-leader-confirmation": add_mutation(THREE, "NO_LEADER_CONFIRMATION"),
    "no-crash-vectors": add_mutation(FIVE, "NO_CRASH_VECTORS"),
    "fetches-longer-log": add_mutation(THREE, "FETCHES_LONGER_LOG"),
    "appends-after-record": add_mutation(REPLACEMENT, "APPENDS_AFTER_RECORD"),
    "enters-before-commit": add_mutation(MOVE, "ENTERS_BEFORE_COMMIT"),
    "keeps-trust": add_mutation(MOVE, "KEEPS_TRUST"),
    "enters-as-active": add_mutation(RESTORE, "ENTERS_AS_ACTIVE"),
    "no-voter-ids": add_mutation(RESTORE, "NO_VOTER_IDS"),
    "no-generation-check": add_mutation(SURVIVORS, "NO_GENERATION_CHECK"),
    "no-seal": add_mutation(SURVIVORS, "NO_SEAL"),
    "selects-any-log": add_mutation(SURVIVORS, "SELECTS_ANY_LOG"),
    "no-archived-record": add_mutation(ARCHIVE, "NO_ARCHIVED_RECORD"),
}
LIMITS = {
    "old-quorum-without-archive": add_mutation(RESTORE, "REQUIRES_ONE_LINEAGE"),
    "memory-snapshot": add_mutation(THREE, "RESUMES_MEMORY"),
    "two-clones": replace(CLONE, machine_count=5, expected="loss"),
    "two-lost-disks": add_mutation(TWO_ROLLBACKS, "ALLOWS_TWO_LOSSES"),
}
# A commit in the last generation must be reachable after all campaigns, rollbacks and recoveries.
COVERAGE_CHECKS = {
    f"{name}-coverage": replace(check, flags=(*check.flags, "CHECKS_COVERAGE"), expected="reached")
    for name, check in SAFE_CHECKS.items()
}
CHECKS = MUTATIONS | LIMITS | SAFE_CHECKS | COVERAGE_CHECKS


def encode_set(machines: MachineSet) -> int:
    return sum(1 << machine for machine in machines)


def list_definitions(check: Check) -> list[str]:
    planned_sets, forced_sets = (*check.planned_sets, (), ()), (*check.forced_sets, (), ())
    values = {
        "INITIAL_VOTER_COUNT": check.voter_count,
        "MACHINE_COUNT": check.machine_count,
        "KEY_COUNT": check.key_count,
        "MAX_CAMPAIGNS": check.campaigns,
        "MAX_PROPOSALS": check.proposals,
        "MAX_ROLLBACKS": check.rollbacks,
        "MAX_RESTARTS": check.rollbacks + check.intact_restarts,
        "MAX_PLANNED": check.planned_changes,
        "MAX_FORCED": check.forced_changes,
        "FIRST_PLANNED_SET": encode_set(planned_sets[0]),
        "SECOND_PLANNED_SET": encode_set(planned_sets[1]),
        "FIRST_FORCED_SET": encode_set(forced_sets[0]),
        "SECOND_FORCED_SET": encode_set(forced_sets[1]),
        "RESTORED_SET": encode_set(check.restored_set),
        "CANDIDATE_SET": encode_set(check.candidate_set),
        "FAULTY_SET": encode_set(check.faulty_set),
        "FETCHES_LOGS": int(check.fetches_logs),
    } | dict.fromkeys(check.flags, 1)
    if check.expected == "safe":
        values["CHECKS_UNIQUE_LEADER"] = 1
    return [f"-D{name}={value}" for name, value in values.items()]


def classify_output(output: str) -> str:
    if violation := re.search(r"assertion violated (.*)", output):
        if violation[1].startswith("is_valid"):
            return "loss"
        return "reached" if "lost_machines" in violation[1] else f"violation: {violation[1]}"
    is_incomplete = re.search("Search not completed|depth too small|truncated", output)
    return "safe" if "errors: 0" in output and not is_incomplete else "incomplete"


def run_check(name: str, check: Check, prints_trace: bool) -> bool:
    with tempfile.TemporaryDirectory() as build_directory:

        def run_command(*arguments: str) -> str:
            result = subprocess.run(arguments, cwd=build_directory, capture_output=True, text=True)
            if result.returncode and "-t" not in arguments:
                raise RuntimeError(f"{arguments[0]} failed: {result.stdout}{result.stderr}")
            return result.stdout

        shutil.copy(MODEL_PATH, build_directory)
        definitions = list_definitions(check)
        run_command("spin", *definitions, "-o2", "-a", MODEL_PATH.name)
        options = ["-DSAFETY", "-DNOREDUCE", "-DNOFAIR", f"-DMEMLIM={MEMORY_LIMIT_MIB}"]
        optimization = "-O2" if check.expected == "safe" else "-O1"
        run_command("gcc", optimization, "-w", *options, "-o", "pan", "pan.c")
        output = run_command("./pan", "-E", "-n", "-m100000", "-w25")
        outcome, trace = classify_output(output), []
        if "assertion violated" in output:
            replay = run_command("spin", *definitions, "-o2", "-t", "-T", MODEL_PATH.name)
            trace = re.findall(r"^(?:machine|the disk|forced|LOSS).*", replay, re.MULTILINE)
    state_count = int(float(re.search(r"(\S+) states, stored", output)[1]))
    seconds = re.search(r"elapsed time (\S+)", output)[1]
    summary = f"{name}: {outcome} (expected {check.expected}), {state_count:,} states, {seconds} s"
    print(summary, *(trace if prints_trace else []), sep="\n    ", flush=True)
    return outcome == check.expected


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("name", nargs="?", choices=CHECKS, metavar="NAME", help="%(choices)s")
    name = parser.parse_args().name
    results = [run_check(key, CHECKS[key], bool(name)) for key in CHECKS if name in (key, None)]
    return int(not all(results))


if __name__ == "__main__":
    raise SystemExit(main())
