"""Runs one long open-loop benchmark on four nodes, and prints the JSON report of `tallydb bench`.

The report also has "samples": each node's private memory, the primary's log size and purged segments,
and the CPU steal since the previous sample.
"""

import argparse
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from harness.clients import Result
from harness.launcher import launch_tallydb
from harness.monitoring import (
    compute_steal_percent,
    find_primary,
    read_metrics,
    read_private_memory_mb,
    read_steal_seconds,
    wait_for_load,
)
from harness.options import create_parser
from harness.servers import TallydbServer, run_command

SAMPLE_INTERVAL_SECONDS = 30


def take_sample(directory: Path, address: str) -> Result:
    pids = [int(path.read_text()) for path in sorted(directory.glob("*/*.pid"))]
    metrics = read_metrics(address)
    return {
        "memory_mb": list(map(read_private_memory_mb, pids)),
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
    parser = create_parser(__doc__, accounts=10_000_000, connections=3000, rate=40_000, duration=900)
    parser.add_argument("--workload", default="transfer")
    parser.add_argument("--kill-after", type=float, help="kill the primary after this many seconds of load")
    parser.add_argument("--progress-interval", type=float, default=10, help="seconds; default: 10")
    arguments = parser.parse_args()
    with launch_tallydb(arguments) as server:
        print(json.dumps(run_load(server, arguments)))
