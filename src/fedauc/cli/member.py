"""`fedauc member` and `fedauc drift`."""

import os
import traceback
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedauc.cli import options
from fedauc.cli.options import MemberData, MemberDirectory, print_error
from fedauc.errors import FedaucError, escape_text

if TYPE_CHECKING:
    from fedauc.deployment.config import MemberConfig

MAX_PRINTED_COLUMN_COUNT = 10


def run_member(
    directory: MemberDirectory,
    data: MemberData = None,
    check: Annotated[
        bool,
        typer.Option("--check", help="Test the connections and files, send no data, and exit."),
    ] = False,
    label: Annotated[
        str | None, typer.Option(help="With --check: the label column, if not the newest job's.")
    ] = None,
    model: Annotated[
        str | None, typer.Option(help="With --check: check only this model of member.toml.")
    ] = None,
) -> None:
    """Run a member: stay connected, and take part in each job with the day's files."""
    import uvloop

    from fedauc.algorithms.parallel import start_threads
    from fedauc.data.storage.locations import join_location
    from fedauc.deployment.config import load_member_config
    from fedauc.files import hold_directory_lock
    from fedauc.member.cache_directory import delete_unlisted_caches
    from fedauc.member.check import check_member
    from fedauc.member.consent import require_moved_consent
    from fedauc.process import disable_core_dumps, run_service

    disable_core_dumps()  # `--check` reads the rows too, but is no service.
    if label is not None and not check:
        raise typer.BadParameter(
            "requires --check; a job names its own label", param_hint="--label"
        )
    if model is not None and not check:
        raise typer.BadParameter("requires --check; see member.toml", param_hint="--model")
    config = load_member_config(directory)
    if data is not None:
        config.data = join_location(Path.cwd(), data)
    configs = list(map(config.select_model, [model] if model else config.list_model_names()))
    for item in configs:
        require_moved_consent(item)
    if check:
        for item in configs:
            if len(configs) > 1:
                print(f"model {item.model_name}:")
            uvloop.run(check_member(item, label, print))
    else:
        error = FedaucError(f"{config.state_root} is locked by a running member; stop it first")
        config.state_root.mkdir(mode=0o700, parents=True, exist_ok=True)
        with hold_directory_lock(config.state_root, error):
            delete_unlisted_caches(config)
            start_threads()
            status = 1
            try:
                run_service(_run_members(configs))
                status = 0
            except (FedaucError, OSError) as failure:
                print_error(failure)
            except Exception:
                traceback.print_exc()
            # A normal exit would release the lock, and then wait for each thread that reads files.
            os._exit(status)


async def _run_members(configs: "list[MemberConfig]") -> None:
    from fedauc.member.drift import DriftMonitor
    from fedauc.member.member import Member
    from fedauc.process import run_concurrently

    monitors, config = [DriftMonitor(Member(item)) for item in configs], configs[0]
    services = [service.run() for item in monitors for service in (item.member, item)]
    if config.health_port:
        from fedauc.member.health import HealthServer

        host = config.health_host or "127.0.0.1"
        services.append(HealthServer(monitors).run(host, config.health_port))
    await run_concurrently(*services)


def show_drift(
    directory: MemberDirectory,
    data: MemberData = None,
    model: options.MemberModelName = None,
    is_json_output: options.JsonOutput = False,
) -> None:
    """Compare each of a member's files with its typical one. Exits with 1 if the newest differs."""
    from fedauc.member.drift import describe_finding, measure_drift

    report = measure_drift(directory, data, model_name=model)
    if is_json_output:
        options.print_json(report)
    else:
        drifts = sorted(report.column_drifts.items(), key=lambda item: -item[1])
        rows: list[list[object]] = [[name, f"{drift:.2f}"] for name, drift in drifts]
        names = [f"largest of {len(rows)} columns", "drift of the newest rows"]
        options.print_table(names, rows[:MAX_PRINTED_COLUMN_COUNT])
        rates = report.alert_rate, report.typical_alert_rate
        if None not in rates:
            print("\nalert rate at the threshold for 1%: {:.2%}, typically {:.2%}".format(*rates))
        lines = list(map(describe_finding, report.findings)) or ["no file has drifted"]
        print("", *map(escape_text, lines), sep="\n")
    raise typer.Exit(any(finding.is_current for finding in report.findings))
