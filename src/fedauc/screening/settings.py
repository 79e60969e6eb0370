"""The `[screening]` section of a job file. Every screen is on by default."""

import msgspec


class ScreeningSettings(msgspec.Struct, frozen=True, kw_only=True):
    """One switch for each `Screen.name`. Admission cannot be switched off."""

    enabled: bool = True  # False switches off every screen below.
    scores: bool = True
    gradients: bool = True
    reference: bool = True
    noise: bool = True
