"""Runs the workloads for which `make release` optimizes, on an instrumented --tallydb."""

import argparse
import tomllib
from pathlib import Path

from benchmarks import applications, time_reports
from harness.clients import Run, make_bench_command
from harness.launcher import launch_tallydb
from harness.options import create_parser
from harness.servers import TallydbServer, run_command

# Maps each workload of `tallydb bench` to its duration in seconds.
WORKLOAD_DURATIONS = {
    "mix": 6,
    "transfer_pipelined": 1,
    "transfer_returning": 1,
    "transfer_two_phase": 1,
    "for_update": 1,
    "upsert": 1,
    "typed_columns": 2,
    "ledger_function": 4,
    "ledger_interactive": 2,
    "ledger_uuid": 3,
}
# sysbench is omitted, so that it can show the gain of an untrained workload.
SUITE_NAMES = ["cards", "ledger", "orders", "pgbench"]
CONNECTION_COUNT = 128
PATTERN_CONNECTION_COUNT = 8


def run_suites(arguments: argparse.Namespace, server: TallydbServer) -> None:
    for name in SUITE_NAMES:
        suite = applications.SUITES[name]
        applications.load_tables(arguments, server, suite)
        patterns = applications.list_patterns(suite)
        runs = [(pattern, "prepared") for pattern in patterns]
        for pattern, arguments.protocol in [*runs, (patterns[0], "extended"), (patterns[-1], "simple")]:
            applications.measure_rate(arguments, server, suite, pattern, PATTERN_CONNECTION_COUNT)


def run_reports(server: TallydbServer) -> None:
    definitions = tomllib.loads(Path(time_reports.__file__).with_suffix(".toml").read_text())
    batch = [text.format(first_id=1, last_id=time_reports.BATCH_SIZE) for text in definitions["batch"]]
    server.run_sql(
        "SET search_path = reports",
        *definitions["schema"],
        *batch,
        "VACUUM ANALYZE",
        definitions["session"],
        *definitions["queries"].values(),
    )


def main() -> None:
    arguments = create_parser(__doc__, account_count=100_000, seconds=1).parse_args()
    # The small budget causes flushes, compactions and reads of table files.
    settings: dict[str, object] = {"memory_budget_mb": 512, "tls_mode": "optional"}
    with launch_tallydb(arguments, settings, node_count=3) as server:
        for workload, seconds in WORKLOAD_DURATIONS.items():
            run = Run(arguments.tallydb, workload, arguments.account_count, CONNECTION_COUNT, 0, 0, seconds)
            run_command(*make_bench_command(run), "--reload", environment=server.get_client_variables())
        server.stop()  # A node writes its profile at a normal exit.
    with launch_tallydb(arguments, settings, node_count=1) as server:
        run_suites(arguments, server)
        run_reports(server)
        server.stop()
