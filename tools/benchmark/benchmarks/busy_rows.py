"""Measures transfers to busy merchants in each locking mode, and PostgreSQL's remedy for them.

Servers are written as for `run.py compare`, and alternate. The case open_prepares compares no open prepare
with 1,000 that have survived a failover. Prints one line for each run, and checks the ledger of every node.
The pgbench cases ignore --merchants: 1% of their accounts are merchants.
"""

import argparse
import dataclasses
import itertools

from harness.clients import Run, check_equal, check_ledger, run_bench, run_pgbench
from harness.launcher import launch_servers
from harness.monitoring import compute_steal_percent, read_steal_seconds
from harness.options import create_parser, parse_server
from harness.servers import PostgresqlProtocolServer, PostgresqlServer, TallydbServer
from support.replica_group import query_value

OPEN_PREPARE_COUNT = 1000
BUSIEST_ACCOUNT_COUNT = 5


@dataclasses.dataclass(frozen=True)
class Case:
    workload: str
    row_locking: str = ""
    uses_pgbench: bool = False
    ledger_row_count: int = 1


TALLYDB_CASES = {
    "exclusive": Case("transfer", "exclusive"),
    "escrow": Case("transfer", "escrow"),
    "credit_first": Case("transfer_credit_first", "escrow"),
    "two_phase_hot": Case("transfer_two_phase_hot", "escrow"),
    "pgbench_escrow": Case("transfer", "escrow", uses_pgbench=True),
    "pgbench_fee": Case("transfer_with_fee", "escrow", uses_pgbench=True, ledger_row_count=2),
}
POSTGRESQL_CASES = {
    "exclusive": Case("transfer"),
    "two_phase_hot": Case("transfer_two_phase_hot"),
    "pgbench_sharded": Case("transfer_sharded", uses_pgbench=True),
}


def measure_case(server: PostgresqlProtocolServer, label: str, case: Case, run: Run) -> int:
    """Returns the number of new ledger rows."""
    run = dataclasses.replace(run, workload=case.workload, row_locking=case.row_locking)
    if case.uses_pgbench and case.row_locking:
        server.run_sql(f"ALTER TABLE accounts SET (row_locking = '{case.row_locking}')")
    steal_seconds = read_steal_seconds()
    result = run_pgbench(server, run) if case.uses_pgbench else run_bench(server, run, checks_ledger=False)
    steal = compute_steal_percent(steal_seconds, run.warmup_seconds + run.duration_seconds)
    rate = result["commits_per_second"]
    print(f"{label} {run.connection_count}: {rate:,.0f}/s, {steal}% steal", flush=True)
    return int(result["commit_count"]) * case.ledger_row_count


def measure_with_open_prepares(server: TallydbServer, label: str, run: Run, run_index: int) -> int:
    """As measure_case. The prepares are credits and debits of the busiest accounts."""
    gids = [f"open-{run_index}-{index}" for index in range(OPEN_PREPARE_COUNT)]
    with server.group.connect() as connection:
        for index, gid in enumerate(gids):
            connection.execute(
                f"BEGIN; UPDATE accounts SET balance = balance + {50 if index % 2 else -50} "
                f"WHERE id = {index % BUSIEST_ACCOUNT_COUNT + 1}; PREPARE TRANSACTION '{gid}'"
            )
    primary = server.group.wait_for_primary()
    server.group.kill_nodes([primary])
    server.group.wait_for_primary(excluded_nodes=[primary])
    server.resume()
    server.group.wait_for_replicas()
    row_count = measure_case(server, f"{label} cold_cache", TALLYDB_CASES["escrow"], run)
    row_count += measure_case(server, f"{label} open_prepares", TALLYDB_CASES["escrow"], run)
    with server.group.connect() as connection:
        open_count = query_value(connection, "SELECT count(*) FROM pg_prepared_xacts")
        check_equal("the number of open prepares", open_count, OPEN_PREPARE_COUNT)
        for gid in gids:
            connection.execute(f"ROLLBACK PREPARED '{gid}'")
    return row_count + measure_case(server, f"{label} no_prepares", TALLYDB_CASES["escrow"], run)


def measure_server(
    arguments: argparse.Namespace, server: PostgresqlProtocolServer, label: str, run: Run, run_index: int
) -> None:
    cases = TALLYDB_CASES if isinstance(server, TallydbServer) else POSTGRESQL_CASES
    row_count = sum(
        measure_case(server, f"{label} {name}", case, run)
        for name, case in cases.items()
        if name in arguments.cases
    )
    if isinstance(server, TallydbServer) and "open_prepares" in arguments.cases:
        server.run_sql("ALTER TABLE accounts SET (row_locking = 'escrow')")
        row_count += measure_with_open_prepares(server, label, run, run_index)
    check_ledger(server, run, row_count)
    server.reset()


def main() -> None:
    parser = create_parser(__doc__, accounts=10_000_000, merchants=100_000, runs=3, warmup=1, duration=4)
    parser.add_argument("servers", type=parse_server, nargs="+", metavar="SERVER")
    names = sorted({*TALLYDB_CASES, *POSTGRESQL_CASES, "open_prepares"})
    parser.add_argument("--cases", nargs="+", choices=names, default=names)
    arguments = parser.parse_args()
    run = Run(arguments.tallydb, "transfer", arguments.accounts, 8, 0, arguments.warmup, arguments.duration)
    run.merchant_count = arguments.merchants
    run_indexes = itertools.count()
    with launch_servers(arguments, arguments.servers) as launched_servers:
        servers = []
        for specification, server in launched_servers:
            if not isinstance(server, PostgresqlProtocolServer):
                raise SystemExit(f"server {specification.label} does not use the PostgreSQL protocol")
            if isinstance(server, PostgresqlServer):
                server.run_sql(server.FILLFACTOR_TRIGGER_SQL)
            load_run = dataclasses.replace(run, warmup_seconds=0, duration_seconds=0)
            run_bench(server, load_run, checks_ledger=False)
            server.finish_load()
            servers.append((specification, server))
        for _, (specification, server) in itertools.product(range(arguments.runs), servers):
            for run.connection_count in specification.connection_counts:
                measure_server(arguments, server, specification.label, run, next(run_indexes))
