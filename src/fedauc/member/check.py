"""Tests a member's connections and files. It sends nothing that depends on the files."""

import asyncio
from collections.abc import Callable

from fedauc.data.fitting.profiling import PROFILE_ROW_COUNT
from fedauc.data.partitions.loading import check_member_rows
from fedauc.deployment.config import MemberConfig
from fedauc.errors import FedaucError
from fedauc.member.connections import REPLICA_LIMITS
from fedauc.member.consent import CONSENT_FILE, load_consent
from fedauc.member.data_loader import DataLoader
from fedauc.member.source_warnings import list_source_warnings
from fedauc.protocol.job import JobSpec
from fedauc.protocol.member_messages import (
    GetSchema,
    Schema,
    decode_replica_message,
    encode_message,
    format_model_path,
)
from fedauc.transport.endpoints import Connection, TransportError, connect

TIMEOUT_SECONDS = 10.0


class CheckError(FedaucError):
    """The member cannot reach every replica."""


async def check_member(
    config: MemberConfig, label: str | None, report: Callable[[str], None]
) -> None:
    loader, schemas, failure_count = DataLoader(config, is_read_only=True), [], 0
    results = await config.credentials.pin.run_per_generation(lambda: _fetch_schemas(config))
    for replica_id, result in results.items():
        if isinstance(result, Schema):
            schemas.append(result)
            report(f"replica {replica_id}: connected")
        else:
            failure_count += 1
            report(f"replica {replica_id}: {result}")

    schema = max(schemas, key=lambda schema: schema.job_id, default=Schema())
    _check_files(config, loader, schema, label, report)
    if failure_count:
        raise CheckError(f"no connection to {failure_count} of {len(results)} replicas")


def _check_files(
    config: MemberConfig,
    loader: DataLoader,
    schema: Schema,
    label: str | None,
    report: Callable[[str], None],
) -> None:
    consent, spec, origin = load_consent(config.state_directory), schema.feature_spec, "--label"
    if not label:
        if schema.label:
            label, origin = schema.label, f"job {schema.job_id}"
        elif consent.label:
            label, origin = consent.label, CONSENT_FILE
        else:
            label, origin = JobSpec().label, "the default"
    report(f"the label column is {label!r}, from {origin}")
    if spec is None:
        report("no replica reported a job, so only the label column is checked")
    withheld_columns = consent.list_refused_columns(spec.optional_columns if spec else ())
    row_counts = check_member_rows(loader.source, label, spec, withheld_columns, config.csv)
    report(f"{loader.source}: {row_counts[0]:,} fraud and {row_counts[1]:,} legitimate rows")
    for warning in list_source_warnings(row_counts, config.min_class_rows):
        report(f"warning: {warning}")
    if spec is None:
        return
    report(f"the columns match job {schema.job_id}")
    row_limits = PROFILE_ROW_COUNT, PROFILE_ROW_COUNT
    checked = loader.load_rows(
        schema.job_id + 1,
        label,
        spec,
        row_limits,
        seed=0,
        row_ceilings=schema.row_ceilings,
        label_delay_days=schema.label_delay_days,
    )
    for finding in checked.findings:
        report(f"{'fault' if finding.message.is_fault else 'warning'}: {finding.format_text()}")
    if checked.faults:
        raise checked.create_fault_error()


async def _fetch_schemas(config: MemberConfig) -> dict[int, Schema | str]:
    replica_ids = config.get_generation().replica_ids
    results = await asyncio.gather(*(_fetch_schema(config, id_) for id_ in replica_ids))
    return dict(zip(replica_ids, results, strict=True))


async def _fetch_schema(config: MemberConfig, replica_id: int) -> Schema | str:
    """Return the replica's answer, or the reason why there is none."""
    results: asyncio.Queue[Schema | str] = asyncio.Queue()

    def handle_message(data: bytes) -> None:
        if isinstance(message := decode_replica_message(data), Schema):
            results.put_nowait(message)

    def accept_connection(connection: Connection) -> None:
        connection.on_message, connection.on_close = handle_message, results.put_nowait
        connection.send(encode_message(GetSchema()))

    address = config.get_addresses()[replica_id]
    try:
        async with asyncio.timeout(TIMEOUT_SECONDS):
            connection = await connect(
                address.host,
                address.member_port,
                config.credentials,
                REPLICA_LIMITS,
                replica_id,
                accept_connection,
                config.select_proxy(address.host),
                path=format_model_path(config.model_name),
            )
            result = await results.get()
    except (TransportError, TimeoutError) as error:
        return str(error) or f"no response within {TIMEOUT_SECONDS:g} s"
    connection.close("the check is done")
    return result
