"""The `[screening]` section of a job file. Every layer is on by default."""

import msgspec


class ScreeningSettings(msgspec.Struct, frozen=True, kw_only=True):
    """Switches for the layers of docs/threat-model.md. Admission cannot be switched off."""

    enabled: bool = True  # False switches off every layer below.
    scores: bool = True
    gradients: bool = True
    influence: bool = True
    collusion: bool = True
    work_audit: bool = True
    scaling_audit: bool = True
