"""The base class of errors that are shown to users without a traceback."""

import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


class FedaucError(Exception):
    """A failure whose message names the cause and, where there is one, the remedy."""


class FileAccessError(OSError, FedaucError):
    """A file that the caller named cannot be read or written."""


@contextmanager
def report_file_errors(path: str | Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise FileAccessError(error.errno, error.strerror or str(error), str(path)) from error


def describe_error(error: BaseException) -> str:
    """Return one line for users. It names the error's type if the message alone may be unclear."""
    if isinstance(error, OSError) and error.filename:
        # The second name is the destination of a rename, whose source is a temporary file.
        text = f"{error.filename2 or error.filename}: {error.strerror}"
    else:
        text = str(error) if isinstance(error, FedaucError) else f"{type(error).__name__}: {error}"
    # A file name that is not UTF-8 holds surrogates, which no message or log record can encode.
    return text.encode(errors="backslashreplace").decode()


def describe_exit(exit_code: int) -> str:
    """A negative `exit_code` is a signal, as in `subprocess`."""
    if exit_code >= 0:
        return f"exited with status {exit_code}"
    hint = ", perhaps for lack of memory" if -exit_code == signal.SIGKILL else ""
    return f"was ended by signal {-exit_code} ({signal.strsignal(-exit_code)}){hint}"


def escape_text(text: str) -> str:
    """Escape control characters, so that another party's text cannot command a terminal."""
    return "".join(char if char.isprintable() else ascii(char)[1:-1] for char in text)
