from datetime import UTC

from testing.split_tables import set_column

ZONE_PATTERNS = {
    "java": "%Y-%m-%dT%H:%M:%S{offset}[America/New_York]",
    "trino": "%Y-%m-%d %H:%M:%S.000 America/New_York",
    "go": "%Y-%m-%d %H:%M:%S %z %Z",
    "oracle": "%d-%b-%y %I.%M.%S.000000 %p {offset}",
}


def format_times(table, pattern, zone=UTC):
    times = (time.replace(tzinfo=UTC).astimezone(zone) for time in table["event_time"].to_pylist())
    texts = [time.strftime(pattern).format(offset=time.isoformat()[-6:]) for time in times]
    return set_column(table, "event_time", texts)
