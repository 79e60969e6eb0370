"""Parses what an operator writes by hand: addresses and roster CSV files."""

import csv
import io
import re
from itertools import zip_longest
from pathlib import Path

from fedauc.data.features.spec import normalize_column_name
from fedauc.deployment.applicants import Applicant, ProvisioningError
from fedauc.deployment.config import ReplicaAddress
from fedauc.errors import FedaucError
from fedauc.pki.identity import validate_name

DEFAULT_PORT = 7400
MAX_ROW_CEILING = 10**12
CEILING_COLUMNS = ("max_fraud_rows", "max_legitimate_rows")

_ADDRESS_PATTERN = re.compile(r"(?:\[(.+)\]|([^:\[\]]+))(?::(\d{1,5})(?::(\d{1,5}):(\d{1,5}))?)?")


def parse_replica_address(text: str) -> ReplicaAddress:
    """Parse HOST, HOST:PORT (three consecutive ports) or HOST:MEMBER:CONTROL:DASHBOARD."""
    match = _ADDRESS_PATTERN.fullmatch(text)
    if match is None:
        raise ProvisioningError(
            f"replica address {text!r} must be HOST, HOST:PORT or HOST:PORT:PORT:PORT, "
            "with an IPv6 host in brackets"
        )
    port = int(match[3] or DEFAULT_PORT)
    return ReplicaAddress(
        match[1] or match[2], port, int(match[4] or port + 1), int(match[5] or port + 2)
    )


def parse_worker_host_address(text: str) -> tuple[str, int]:
    match = _ADDRESS_PATTERN.fullmatch(text)
    if match is None or match[4]:
        raise ProvisioningError(
            f"address {text!r} must be HOST or HOST:PORT, with an IPv6 host in brackets"
        )
    return match[1] or match[2], int(match[3] or DEFAULT_PORT)


def read_roster_file(path: Path) -> list[Applicant]:
    """Read the columns `name` and, optionally, `CEILING_COLUMNS`, matched as in a data table."""
    try:
        text = path.read_text(encoding="utf-8-sig")
        delimiter = max(",;\t", key=text.lstrip().partition("\n")[0].count)
        reader = csv.reader(io.StringIO(text), delimiter=delimiter)
        rows = [(reader.line_num, [cell.strip() for cell in row]) for row in reader]
    except (UnicodeDecodeError, csv.Error) as error:
        raise ProvisioningError(f"{path} is not a UTF-8 CSV file: {error}") from error
    rows = [(line_number, row) for line_number, row in rows if any(row)]
    header = list(map(normalize_column_name, rows[0][1])) if rows else []
    has_all_columns = all(header.count(column) == 1 for column in ("name", *CEILING_COLUMNS))
    # A misspelled ceiling column must not silently enroll members without ceilings.
    if len(rows) < 2 or not (has_all_columns or list(filter(None, header)) == ["name"]):
        raise ProvisioningError(
            f"{path}: expected the header name,{','.join(CEILING_COLUMNS)} and at least one "
            f"member; the columns are {header}"
        )
    applicants: dict[str, Applicant] = {}
    for line_number, row in rows[1:]:
        try:
            if any(cell and not column for column, cell in zip_longest(header, row)):
                column_count = len(list(filter(None, header)))
                raise ProvisioningError(f"expected {column_count} values, got {len(row)}")
            applicant = _parse_row(dict(zip(header, row, strict=False)))
            if applicant.name in applicants:
                raise ProvisioningError(f"member {applicant.name!r} is listed twice")
        except FedaucError as error:
            raise ProvisioningError(f"{path}, line {line_number}: {error}") from error
        applicants[applicant.name] = applicant
    return list(applicants.values())


def combine_ceilings(fraud_rows: int | None, legitimate_rows: int | None) -> tuple[int, int] | None:
    if fraud_rows is None and legitimate_rows is None:
        return None
    if fraud_rows is None or legitimate_rows is None:
        raise ProvisioningError("give both row ceilings, fraud and legitimate, or neither")
    if max(fraud_rows, legitimate_rows) > MAX_ROW_CEILING:
        raise ProvisioningError(f"a row ceiling must be at most {MAX_ROW_CEILING}")
    return fraud_rows, legitimate_rows


def _parse_row(cells: dict[str, str]) -> Applicant:
    name = cells.get("name", "")
    validate_name(name)
    # An enrolled total would count towards every quorum, with the largest ceilings.
    if name.casefold().rstrip(":") in ("total", "totals", "grand total", "sum"):
        raise ProvisioningError(
            f"{name!r} is a total row; delete it, or enroll that name by itself"
        )
    ceilings = []
    for column in CEILING_COLUMNS:
        cell = cells.get(column, "").removesuffix(".0")  # Integer columns with gaps become floats.
        if not re.fullmatch(r"[0-9]{0,18}", cell):
            raise ProvisioningError(f"{column} must be a number of digits only, got {cell!r}")
        ceilings.append(int(cell) if cell else None)
    return Applicant("member", name, combine_ceilings(*ceilings))
