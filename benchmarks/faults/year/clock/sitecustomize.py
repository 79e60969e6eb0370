"""Gives each Python process that has this directory on its path the year's simulated wall clock.

OpenSSL reads the real clock, so only fedauc's own checks of a certificate's expiry apply. The long
timers and the bounded caches shrink with the year, so that the former fire and the latter fill.
"""

import datetime
import mmap
import os
import ssl
import struct
import time
from functools import partial
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import ModuleType
from typing import Any

_X509_V_FLAG_NO_CHECK_TIME = 0x200000

with Path(os.environ["YEAR_CLOCK_FILE"]).open("rb") as _file:
    _offset = mmap.mmap(_file.fileno(), 8, access=mmap.ACCESS_READ)
_get_real_time, _exec_module = time.time, SourceFileLoader.exec_module
_load_verify_locations = ssl.SSLContext.load_verify_locations


class _Datetime(datetime.datetime):
    @classmethod
    def now(cls, tz: datetime.tzinfo | None = None) -> Any:
        return datetime.datetime.fromtimestamp(time.time(), tz)


_OVERRIDES: dict[str, dict[str, Any]] = {
    "fedauc.member.renewal": {"CHECK_INTERVAL_SECONDS": 0.2, "REQUEST_INTERVAL_SECONDS": 0.2},
    "fedauc.coordinator.monitoring.contacts": {"REFRESH_SECONDS": 0.2},
    "fedauc.coordinator.api.erasure": {"MAX_RETENTION_INTERVAL_SECONDS": 1.0},
    "fedauc.process": {"FULL_COLLECTION_INTERVAL_SECONDS": 5.0},
    "fedauc.coordinator.replica": {"SUMMARY_CACHE_SIZE": 8},
}


def _exec_and_patch_module(loader: SourceFileLoader, module: ModuleType) -> None:
    _exec_module(loader, module)
    fields = vars(module)
    if overrides := _OVERRIDES.get(module.__name__):
        assert overrides.keys() <= fields.keys()
        fields.update(overrides)
    if module.__name__.startswith("fedauc.pki.") and fields.get("datetime") is datetime.datetime:
        fields["datetime"] = _Datetime
    if module.__name__ == "fedauc.replication.service":
        fields["StoreLimits"] = partial(
            fields["StoreLimits"], cache_bytes=1 << 20, cached_segment_count=2
        )


def _load_authority(context: ssl.SSLContext, *arguments: Any, **options: Any) -> None:
    context.verify_flags |= _X509_V_FLAG_NO_CHECK_TIME
    _load_verify_locations(context, *arguments, **options)


time.time = lambda: _get_real_time() + struct.unpack_from("d", _offset)[0]
SourceFileLoader.exec_module = _exec_and_patch_module  # type: ignore[method-assign, assignment]
ssl.SSLContext.load_verify_locations = _load_authority  # type: ignore[method-assign, assignment]
