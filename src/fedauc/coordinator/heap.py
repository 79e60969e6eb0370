"""Returns freed memory to the operating system."""

import ctypes


def trim_heap() -> None:
    """Release the free pages that glibc keeps between live blocks. The call releases the GIL."""
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):  # Only glibc has it.
        malloc_trim(ctypes.c_size_t(0))
