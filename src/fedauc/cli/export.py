"""`fedauc export`."""

from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedauc.cli.model_options import AllowedModules, AmountColumn, FalsePositiveRate, FraudRate
from fedauc.cli.options import ModelName, open_cluster
from fedauc.errors import FedaucError
from fedauc.pki.identity import DEFAULT_MODEL

if TYPE_CHECKING:
    from fedauc.protocol.operator_messages import Job


class ModelFormat(StrEnum):
    SAFETENSORS = "safetensors"
    ONNX = "onnx"


def export_model(
    output: Annotated[str, typer.Option(help="The file or s3:// URL to write.")],
    model_file: Annotated[
        str | None, typer.Argument(help="Convert this safetensors model; no cluster is needed.")
    ] = None,
    operator: Annotated[
        Path | None, typer.Option(envvar="FEDAUC_OPERATOR", help="The operator directory.")
    ] = None,
    replica: Annotated[
        Path | None, typer.Option(help="Read this replica directory or backup, not the cluster.")
    ] = None,
    archive: Annotated[
        str | None, typer.Option(metavar="URL", help="Read this archive, not the cluster.")
    ] = None,
    version: Annotated[int | None, typer.Option(help="Default: the promoted version.")] = None,
    model_name: ModelName = DEFAULT_MODEL,
    model_format: Annotated[
        ModelFormat | None,
        typer.Option(
            "--format", help="Default: onnx if the output ends in .onnx, else safetensors."
        ),
    ] = None,
    false_positive_rate: FalsePositiveRate = None,
    fraud_rate: FraudRate = None,
    amount_column: AmountColumn = None,
    allow_module: AllowedModules = None,
    standard_operators: Annotated[
        bool,
        typer.Option(
            "--standard-operators",
            help="For other ONNX runtimes. The text columns must be public.",
        ),
    ] = False,
) -> None:
    """Write a committed version with its preprocessing."""
    from fedauc.client.model_file import load_model, save_model
    from fedauc.data.storage.locations import parse_location

    location = parse_location(output)
    is_onnx = (model_format or location.path.suffix.lower()[1:]) == ModelFormat.ONNX
    if not is_onnx and (false_positive_rate, fraud_rate, amount_column) != (None, None, None):
        raise FedaucError(
            "--false-positive-rate, --fraud-rate and --amount-column add outputs to an ONNX model; "
            "with a safetensors model, pass them to `fedauc predict`"
        )
    if standard_operators and not is_onnx:
        raise FedaucError("--standard-operators applies only to an ONNX model")
    if sum(source is not None for source in (model_file, replica, archive)) > 1:
        raise FedaucError("name only one of a model file, --replica and --archive")
    if replica is not None or archive is not None:
        from fedauc.client import offline_export

        model = (
            offline_export.read_replica_model(replica, version, model_name)
            if replica
            else offline_export.read_archived_model(str(archive), version, model_name)
        )
        if replica and version is None:
            typer.echo(
                "note: the cluster may have promoted a later version than this replica knows",
                err=True,
            )
    elif model_file is not None and (version, model_name) == (None, DEFAULT_MODEL):
        model = load_model(model_file)
        if location.is_same_file(parse_location(model_file).name):
            raise FedaucError(f"{output}: the output would replace the model file")
    elif model_file is None and operator is not None:
        with open_cluster(operator) as cluster:
            model = cluster.get_model(version, model_name)
            jobs = [job for job in cluster.list_jobs(model_name) if not job.evaluated_version]
            job = max(jobs, key=lambda job: (job.has_started, job.start_index))
        if version is None and (note := _explain_older_version(job, model.version)):
            typer.echo(f"note: {note}", err=True)
    else:
        raise FedaucError(
            "name either a model file, or --operator, --replica or --archive with an optional "
            "--version and --model"
        )
    if is_onnx:
        from fedauc.client.onnx.export import export_onnx

        export_onnx(
            model,
            output,
            allow_module or (),
            false_positive_rate=false_positive_rate,
            fraud_rate=fraud_rate,
            amount_column=amount_column,
            standard_operators=standard_operators,
        )
    else:
        save_model(model, output, allow_module or ())
    print(f"wrote version {model.version} to {output}")


def _explain_older_version(job: "Job", version: int) -> str | None:
    """Return why the promoted `version` is not the last one of the newest `job`."""
    subject, promotion = f"the newest job, {job.job_id},", job.promotion
    if job.state == "running" or job.start_version < version == job.last_version:
        return None
    if job.start_version < version or (promotion and promotion.is_promoted):
        return f"an operator rolled back from version {job.last_version} to version {version}"
    if promotion is None:
        return f"{subject} did not finish"
    return (
        f"{subject} {'left the model unchanged' if promotion.is_unchanged else 'was not promoted'}"
    )
