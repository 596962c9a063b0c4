#!/usr/bin/python3
"""Runs one long open-loop benchmark on four nodes, and prints the JSON report of `tallydb bench`.

The report also has "samples": each node's private memory, the primary's log size and purged segments,
and the CPU steal since the previous sample.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from clients import Result, compute_steal_percent, read_steal_seconds
from servers import WORKLOAD_DIRECTORY, TallydbServer, run_command
from stage_report import find_primary, read_metrics, wait_for_load

SAMPLE_INTERVAL_SECONDS = 30


def take_sample(directory: Path, address: str) -> Result:
    statuses = [Path(f"/proc/{int(path.read_text())}/status") for path in sorted(directory.glob("*/*.pid"))]
    metrics = read_metrics(address)
    return {
        "memory_mb": [int(re.findall(r"RssAnon:\s+(\d+)", path.read_text())[0]) >> 10 for path in statuses],
        "log_mb": int(metrics["log_size_bytes"]) >> 20,
        "purged_segment_count": int(metrics["log_purged_segments_total"]),
    }


def run_load(server: TallydbServer, arguments: argparse.Namespace) -> Result:
    command: list[object] = [server.program_path, "bench", "--json", f"--accounts={arguments.accounts}"]
    environment = server.get_client_variables()
    run_command(*command, "--duration=0", environment=environment)
    for name in ("workload", "rate", "connections", "duration", "progress_interval"):
        command.append(f"--{name.replace('_', '-')}={getattr(arguments, name)}")
    address, pid = find_primary(server.directory)
    samples = []
    with ThreadPoolExecutor() as executor:
        load = executor.submit(run_command, *command, "--warmup=5", environment=environment)
        wait_for_load(address)
        initial_steal_seconds = sample_steal_seconds = read_steal_seconds()
        if arguments.kill_after:
            time.sleep(arguments.kill_after)
            os.kill(pid, signal.SIGKILL)
        else:
            while not wait([load], SAMPLE_INTERVAL_SECONDS).done:
                steal_percent = compute_steal_percent(sample_steal_seconds, SAMPLE_INTERVAL_SECONDS)
                sample_steal_seconds = read_steal_seconds()
                samples.append({**take_sample(server.directory, address), "steal_percent": steal_percent})
    steal_percent = compute_steal_percent(initial_steal_seconds, arguments.duration)
    return {**json.loads(load.result()), "steal_percent": steal_percent, "samples": samples}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="created, and then deleted")
    parser.add_argument("--tallydb", type=Path, default=WORKLOAD_DIRECTORY.parent / "build/tallydb")
    parser.add_argument("--workload", default="transfer")
    parser.add_argument("--kill-after", type=float, help="kill the primary after this many seconds of load")
    parser.add_argument("--progress-interval", type=float, default=10, help="seconds; default: 10")
    for name, default in [
        ("accounts", 10_000_000),
        ("connections", 3000),
        ("rate", 40_000),
        ("duration", 900),
        ("base-port", 15600),
    ]:
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as cleanup:
        arguments.directory.mkdir()
        cleanup.callback(shutil.rmtree, arguments.directory)
        server = TallydbServer(arguments.tallydb.resolve(), arguments.directory, arguments.base_port, {})
        cleanup.callback(server.stop)
        server.start()
        print(json.dumps(run_load(server, arguments)))


if __name__ == "__main__":
    main()
