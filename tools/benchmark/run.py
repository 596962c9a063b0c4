#!/usr/bin/python3
"""Runs one module of benchmarks/. Usage: run.py BENCHMARK [--help | OPTION...]"""

import importlib
import pkgutil
import resource
import signal
import sys
from pathlib import Path

TOOL_DIRECTORY = Path(__file__).resolve().parent


def main() -> None:
    names = [module.name for module in pkgutil.iter_modules([str(TOOL_DIRECTORY / "benchmarks")])]
    if len(sys.argv) < 2 or sys.argv[1] not in names:
        raise SystemExit(f"{__doc__}\nBenchmarks: {', '.join(names)}")
    name = sys.argv.pop(1)
    sys.argv[0] += f" {name}"
    sys.path.append(str(TOOL_DIRECTORY.parents[1] / "tests"))  # The packages `support` and `faults`.
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the servers and deletes their data.
    importlib.import_module(f"benchmarks.{name}").main()


if __name__ == "__main__":
    main()
