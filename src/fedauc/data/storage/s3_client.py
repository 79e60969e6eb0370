"""The one S3 client, obstore, and a listing whose end is verified."""

import os
from collections.abc import Iterator
from datetime import timedelta
from functools import cache, lru_cache
from typing import TYPE_CHECKING, Any

from fedauc.data.storage.s3_settings import MAX_RETRY_COUNT, REQUEST_TIMEOUT_SECONDS, S3Settings

if TYPE_CHECKING:
    from obstore import ObjectMeta
    from obstore.store import S3Store

_get_first_process_id = cache(os.getpid)


@lru_cache(maxsize=16)
def create_client(
    settings: S3Settings, bucket: str, prefix: str | None, timeout_seconds: int
) -> "S3Store":
    """`timeout_seconds` limits a whole request, and `REQUEST_TIMEOUT_SECONDS` a stalled one."""
    from obstore.store import S3Store

    min_backoff, max_backoff = (timedelta(milliseconds=x) for x in settings.backoff_milliseconds)
    timeouts = {"timeout": f"{timeout_seconds}s", "read_timeout": f"{REQUEST_TIMEOUT_SECONDS}s"}
    options: dict[str, Any] = {
        "config": settings.format_store_options(),
        "client_options": settings.format_client_options() | timeouts,
        "retry_config": {
            "max_retries": MAX_RETRY_COUNT,
            "retry_timeout": timedelta(seconds=REQUEST_TIMEOUT_SECONDS),
            "backoff": {"init_backoff": min_backoff, "max_backoff": max_backoff, "base": 2},
        },
    }
    return S3Store(bucket, prefix=prefix, **options)


def check_process() -> None:
    """obstore's threads do not survive a fork, so a request of the child would never return."""
    if _get_first_process_id() != os.getpid():
        raise OSError("the process was forked after an S3 request; use the start method `spawn`")


def list_objects(client: "S3Store", prefix: str) -> Iterator[dict[str, "ObjectMeta"]]:
    """Yield batches of the objects below `prefix`, by key, or raise `BlockingIOError`.

    obstore ends a listing at any page without a continuation token, also at a truncated one or at
    an HTML page. So the listing resumes after its last key. If that adds no key, it resumes before
    the last key, which a valid page must then repeat.
    """
    objects: dict[str, ObjectMeta] = {}
    while True:
        last_keys = [None, None, *objects][-2:]
        for offset in reversed(last_keys):
            page = {item["path"]: item for item in client.list(prefix, offset=offset).collect()}
            if new_objects := {key: page[key] for key in page if key not in objects}:
                break
        else:
            if objects and last_keys[-1] not in page:
                raise BlockingIOError(f"the listing of {prefix!r} is incomplete or invalid")
            return
        yield new_objects
        objects |= new_objects
