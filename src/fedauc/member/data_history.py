"""data-history.json: the profiles of a member's recent jobs, and the key of its data digests."""

import hmac
import logging
import secrets
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec
import xxhash

from fedauc.files import write_private_file
from fedauc.member.data_checks import DataProfile

logger = logging.getLogger(__name__)

HISTORY_FILE = "data-history.json"
MAX_PROFILE_COUNT = 8  # The running job and a week.
_READ_BYTES = 1 << 16


class DataHistory(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    digest_key: bytes = msgspec.field(default_factory=secrets.token_bytes)
    profiles: list[DataProfile] = []  # Oldest first.
    # The newest job in which most members had new files, or this member's first job. Files that
    # only later jobs have used arrived before those of the other members, so they are still new.
    last_new_data_job_id: int = 0

    def list_profiles_before(self, job_id: int) -> list[DataProfile]:
        return [profile for profile in self.profiles if profile.job_id < job_id]

    def find_earlier_use(self, profile: DataProfile) -> int | None:
        """Return the job after which the rows of `profile` were no longer new."""
        for old in self.list_profiles_before(min(profile.job_id, self.last_new_data_job_id + 1)):
            if profile.has_same_rows(old):
                return old.job_id
        return None

    def add_profile(self, profile: DataProfile) -> None:
        self.profiles = [*self.list_profiles_before(profile.job_id), profile][-MAX_PROFILE_COUNT:]
        if len(self.profiles) == 1:
            self.last_new_data_job_id = profile.job_id

    def compute_digest(self, checksum: str) -> str:
        """Without the key, nobody can test a guess of the files against the digest."""
        return hmac.new(self.digest_key, checksum.encode(), "sha256").hexdigest()[:32]


def load_history(directory: Path) -> DataHistory:
    try:
        return msgspec.json.decode((directory / HISTORY_FILE).read_bytes(), type=DataHistory)
    except msgspec.DecodeError as error:
        logger.warning("%s is damaged, so the data checks start again: %s", HISTORY_FILE, error)
    except FileNotFoundError:
        pass
    return DataHistory()


def save_history(directory: Path, history: DataHistory) -> None:
    write_private_file(directory / HISTORY_FILE, msgspec.json.encode(history))


def compute_checksum(paths: Iterable[Path]) -> str:
    """Return the XXH3-128 of the concatenated files."""
    checksum = xxhash.xxh3_128()
    for path in paths:
        with path.open("rb", buffering=0) as file:
            while block := file.read(_READ_BYTES):
                checksum.update(block)
    return checksum.hexdigest()
