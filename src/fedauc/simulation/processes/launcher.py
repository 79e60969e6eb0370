"""Runs a module like `python -m`, but with the working directory last on the import path.

A user's attack or model can be there, but a file such as `secrets.py` must not replace a library.
"""

import runpy
import sys
from pathlib import Path

if __name__ == "__main__":
    sys.path.append(str(Path.cwd()))
    runpy.run_module(sys.argv.pop(1), run_name="__main__", alter_sys=True)
