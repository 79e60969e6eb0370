"""Entry point. Command modules import their dependencies lazily, so start-up stays fast."""

import gc
import io
import os
import sys
from typing import Annotated

import typer

from fedauc import __version__
from fedauc.cli import (
    coordinator,
    export,
    history,
    job,
    member,
    model_card,
    predict,
    status,
    synth,
    verify,
)
from fedauc.cli.adapt import write_adapted_model
from fedauc.cli.allow import update_consent
from fedauc.cli.approval import approve_model, restore_model, show_review
from fedauc.cli.audit import show_audit
from fedauc.cli.demo import run_demo
from fedauc.cli.enroll import enroll_identity
from fedauc.cli.erase import erase_tables
from fedauc.cli.evaluate import show_comparison, show_evaluation
from fedauc.cli.init import init_deployment
from fedauc.cli.members import show_members
from fedauc.cli.options import print_error
from fedauc.cli.promote import promote_version
from fedauc.cli.reconfigure import reconfigure_replicas
from fedauc.cli.recover import recover_replica
from fedauc.cli.revoke import revoke_identity
from fedauc.cli.simulate import simulate_job
from fedauc.cli.worker import run_worker_host
from fedauc.errors import FedaucError

app = typer.Typer(
    help="Train one model for AUC across many organizations without pooling their data.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
app.command("demo")(run_demo)
app.command("synth")(synth.write_synthetic_data)
app.command("simulate")(simulate_job)
app.command("predict")(predict.predict_scores)
app.command("evaluate")(show_evaluation)
app.command("compare")(show_comparison)
app.command("adapt")(write_adapted_model)
app.add_typer(model_card.app, name="model")
app.command("init")(init_deployment)
app.command("enroll")(enroll_identity)
app.command("revoke")(revoke_identity)
app.command("coordinator")(coordinator.run_coordinator)
app.command("worker")(run_worker_host)
app.command("member")(member.run_member)
app.command("allow")(update_consent)
app.command("drift")(member.show_drift)
app.command("review")(show_review)
app.command("approve")(approve_model)
app.command("rollback")(restore_model)
app.add_typer(job.app, name="job")
app.command("status")(status.show_status)
app.command("members")(show_members)
app.command("history")(history.show_history)
app.command("audit")(show_audit)
app.command("erase")(erase_tables)
app.command("verify")(verify.verify_directory)
app.command("export")(export.export_model)
app.command("promote")(promote_version)
app.command("reconfigure")(reconfigure_replicas)
app.command("recover")(recover_replica)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"fedauc {__version__}")
        raise typer.Exit


@app.callback()
def declare_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Show the version and exit.")
    ] = False,
) -> None:
    pass


def main() -> None:
    # Parallelism comes from processes. The matrices are too small to gain from BLAS threads.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    # Arrow's own allocator keeps about 25 MiB per core (journal/decisions/member-memory.md).
    os.environ.setdefault("ARROW_DEFAULT_MEMORY_POOL", "system")
    # At the default of 700, the full collections during the imports of `job submit` take 0.3 s.
    gc.set_threshold(20_000)
    if isinstance(sys.stdout, io.TextIOWrapper):  # The locale may be unable to encode users' text.
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        app()
    except (FedaucError, OSError) as error:
        print_error(error)
        sys.exit(1)
