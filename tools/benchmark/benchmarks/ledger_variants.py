"""Measures ledger_function and the files of workloads/ledger_variants/ in alternating runs.

Servers are written as for run.py compare. Prints one line for each run, and checks the ledger of every node
at the end. The variant "original" is workloads/ledger_function.sql.
"""

import argparse
import itertools
from concurrent.futures import ThreadPoolExecutor

from harness.clients import Run, check_equal, run_bench
from harness.launcher import launch_servers
from harness.monitoring import compute_steal_percent, read_steal_seconds
from harness.options import create_parser, parse_server
from harness.servers import WORKLOAD_DIRECTORY, PostgresqlProtocolServer, PostgresqlServer

VARIANT_DIRECTORY = WORKLOAD_DIRECTORY / "ledger_variants"
DEFAULT_CASES = "original original:1 plain_select ordered_locks exception_block trigger batch".split()
TRANSFERS_PER_CALL = {"batch": 100}


def run_empty_benchmark(
    server: PostgresqlProtocolServer, arguments: argparse.Namespace, checks_ledger: bool
) -> None:
    run = Run(arguments.tallydb, "ledger_function", arguments.accounts, 1, 0, 0, 0)
    run_bench(server, run, checks_ledger)


def load_server(server: PostgresqlProtocolServer, arguments: argparse.Namespace) -> None:
    if isinstance(server, PostgresqlServer):
        server.run_sql(server.FILLFACTOR_TRIGGER_SQL)
    run_empty_benchmark(server, arguments, checks_ledger=False)
    server.run_sql((VARIANT_DIRECTORY / "common.sql").read_text())
    if isinstance(server, PostgresqlServer):  # Statistics of the empty tables would cause sequential scans.
        server.run_sql("VACUUM (FREEZE, ANALYZE) ledger_accounts", "CHECKPOINT")
    else:
        server.finish_load()


def measure_case(
    server: PostgresqlProtocolServer,
    label: str,
    connection_count: int,
    case: str,
    arguments: argparse.Namespace,
) -> int:
    """Returns the number of committed transfers."""
    variant, merchant_count, rate, *_ = f"{case}::".split(":")
    path = VARIANT_DIRECTORY / ("../ledger_function.sql" if variant == "original" else f"{variant}.sql")
    server.run_sql("DROP TRIGGER IF EXISTS apply_posting ON ledger_postings")
    server.run_sql("DROP FUNCTION post_transfer", path.read_text())
    run = Run(
        arguments.tallydb,
        "ledger_function",
        arguments.accounts,
        connection_count,
        int(rate or 0),
        arguments.warmup,
        arguments.duration,
        int(merchant_count or 0),
    )
    steal_seconds = read_steal_seconds()
    result = run_bench(server, run, checks_ledger=False)
    steal_percent = compute_steal_percent(steal_seconds, arguments.warmup + arguments.duration)
    print(
        f"{case} {label}:{connection_count} {result['commits_per_second']:.0f}/s "
        f"p99={result['p99_ms']:.0f}ms steal={steal_percent}%",
        flush=True,
    )
    return int(result["commit_count"]) * TRANSFERS_PER_CALL.get(variant, 1)


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__, accounts=10_000_000, runs=3, warmup=3, duration=15)
    parser.add_argument("servers", type=parse_server, nargs="+", metavar="SERVER")
    parser.add_argument("--cases", nargs="+", default=DEFAULT_CASES, metavar="VARIANT[:MERCHANTS[:RATE]]")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with launch_servers(arguments, arguments.servers) as servers, ThreadPoolExecutor() as executor:
        specifications = {}
        for specification, server in servers:
            if not isinstance(server, PostgresqlProtocolServer):
                raise SystemExit(f"server {specification.label} has no PL/pgSQL")
            specifications[server] = specification
        list(executor.map(load_server, specifications, itertools.repeat(arguments)))
        transfer_counts = dict.fromkeys(specifications, 0)
        for _, case, target in itertools.product(range(arguments.runs), arguments.cases, specifications):
            label = specifications[target].label
            for count in specifications[target].connection_counts:
                transfer_counts[target] += measure_case(target, label, count, case, arguments)
        list(executor.map(lambda target: run_empty_benchmark(target, arguments, True), specifications))
        for target, expected_count in transfer_counts.items():
            for (row_count,) in target.query_nodes("SELECT count(*) FROM ledger_transfers"):
                check_equal("the number of ledger rows", int(row_count), expected_count)
        print("the ledger of every node is correct")
