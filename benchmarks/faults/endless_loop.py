"""In a replica's `allowed_modules`, this makes a worker spin for ever on SIGUSR1."""

import signal


def _spin(*_: object) -> None:
    while True:
        pass


signal.signal(signal.SIGUSR1, _spin)
