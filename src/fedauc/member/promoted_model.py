"""The copy of the promoted model in a member's directory."""

import logging
from pathlib import Path

import msgspec

from fedauc.client.model_file import ModelFileError, TrainedModel, load_model, save_model
from fedauc.errors import FedaucError, describe_error
from fedauc.protocol.stored_model import StoredModel

logger = logging.getLogger(__name__)

MODEL_FILE = "model.safetensors"


def read_promoted_version(directory: Path) -> int:
    """Return 0 if the file is missing or damaged, so that the leader sends the model again."""
    try:
        return load_model(directory / MODEL_FILE).version
    except ModelFileError:
        return 0


def store_promoted_model(directory: Path, stored: StoredModel) -> int:
    """Return the version, or 0 if it could not be written."""
    path = directory / MODEL_FILE
    try:
        save_model(TrainedModel(**msgspec.structs.asdict(stored)), path, is_durable=False)
    except (OSError, FedaucError) as error:
        logger.warning("cannot store the promoted model: %s", describe_error(error))
        return 0
    logger.info("stored the promoted version %d in %s", stored.version, path)
    return stored.version
