"""Returns freed memory to the operating system."""

import ctypes

_malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", None)  # Only glibc has it.


def trim_heap() -> None:
    """Release the free pages that glibc keeps between live blocks. The call releases the GIL."""
    if _malloc_trim:
        _malloc_trim(ctypes.c_size_t(0))
