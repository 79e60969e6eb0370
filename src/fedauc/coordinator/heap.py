"""Returns freed memory to the operating system. Only glibc needs this, and has these functions."""

import ctypes

_M_ARENA_MAX = -8
_libc = ctypes.CDLL(None)


def use_single_arena() -> None:
    """Call this before any thread starts.

    `trim_heap` does not release the end of a thread's own arena, so each would keep its peak.
    Threads hardly contend for one arena, because nearly every allocation holds the GIL.
    """
    if hasattr(_libc, "malloc_trim"):
        _libc.mallopt(_M_ARENA_MAX, 1)


def trim_heap() -> None:
    """Release the free pages that glibc keeps between live blocks. The call releases the GIL."""
    if hasattr(_libc, "malloc_trim"):
        _libc.malloc_trim(ctypes.c_size_t(0))
