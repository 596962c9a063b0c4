"""Runs the transactions of ledger_patterns.toml, pgbench's TPC-B script and sysbench's oltp_read_write.

Servers are written as for `run.py compare`. They alternate, and the balances
are checked after every run. The tool prints each run, and then a Markdown table of each server's median at
its best connection count.
"""

import argparse
import re
import statistics
import sys
import tomllib
from pathlib import Path

from harness.launcher import launch_servers
from harness.options import create_parser, parse_server
from harness.servers import PostgresqlProtocolServer, run_command

DEFINITIONS = tomllib.loads(Path(__file__).with_suffix(".toml").read_text())
PATTERNS = [*DEFINITIONS["patterns"], "tpcb", "oltp_read_write"]
TPCB_SCALE = 20
TPCB_CHECK = "SELECT (SELECT sum(bbalance) FROM pgbench_branches) = (SELECT sum(delta) FROM pgbench_history)"
CLIENT_THREAD_COUNT = 4


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("servers", type=parse_server, nargs="+", metavar="SERVER")
    parser.add_argument("--patterns", nargs="+", choices=PATTERNS, default=PATTERNS)
    parser.add_argument("--protocol", choices=["simple", "extended", "prepared"], default="prepared")
    parser.add_argument("--account-count", type=int, default=1_000_000, help="at least 50000")
    parser.add_argument("--seconds", type=int, default=5, help="duration of each run")
    parser.add_argument("--repeat-count", type=int, default=3)
    return parser.parse_args()


def run_sysbench(server: PostgresqlProtocolServer, *options: str) -> str:
    variables = server.get_client_variables()
    return run_command(
        "sysbench",
        "oltp_read_write",
        "--db-driver=pgsql",
        f"--pgsql-port={server.ports[0]}",
        "--pgsql-host=127.0.0.1",
        f"--pgsql-user={variables['PGUSER']}",
        f"--pgsql-password={variables.get('PGPASSWORD', '')}",
        f"--pgsql-db={variables['PGDATABASE']}",
        "--table-size=1000000",
        "--rand-type=uniform",
        *options,
    )


def load_tables(arguments: argparse.Namespace, server: PostgresqlProtocolServer) -> None:
    server.run_sql(*(text.format(account_count=arguments.account_count) for text in DEFINITIONS["schema"]))
    if "tpcb" in arguments.patterns:
        run_command("pgbench", "-i", "-IdtpG", f"-s{TPCB_SCALE}", environment=server.get_client_variables())
    if "oltp_read_write" in arguments.patterns:
        run_sysbench(server, "prepare")
    server.run_sql("VACUUM ANALYZE")


def measure_rate(
    arguments: argparse.Namespace, server: PostgresqlProtocolServer, pattern: str, connection_count: int
) -> float:
    """Returns the completed scripts per second."""
    if pattern == "oltp_read_write":
        output = run_sysbench(server, f"--threads={connection_count}", f"--time={arguments.seconds}", "run")
        return float(re.findall(r"transactions: +\d+ +\(([0-9.]+)", output)[0])
    script = "" if pattern == "tpcb" else DEFINITIONS["variables"] + DEFINITIONS["patterns"][pattern]
    output = run_command(
        "pgbench",
        "--no-vacuum",
        "--file=-" if script else "--builtin=tpcb-like",
        f"--protocol={arguments.protocol}",
        f"--client={connection_count}",
        f"--jobs={min(connection_count, CLIENT_THREAD_COUNT)}",
        f"--time={arguments.seconds}",
        "--max-tries=100",
        "--random-seed=rand",
        f"--define=account_count={arguments.account_count}",
        environment=server.get_client_variables(),
        input_text=script,
    )
    return float(re.findall(r"tps = ([0-9.]+)", output)[0])


def check_balances(server: PostgresqlProtocolServer, pattern: str) -> None:
    for query in [TPCB_CHECK] if pattern == "tpcb" else DEFINITIONS["checks"]:
        if run_command("psql", "-XAtc", query, environment=server.get_client_variables()) != "t\n":
            sys.exit(f"{query!r} is not true on {server.program_path} after {pattern}")


def format_best_rate(rates_by_connection_count: dict[int, list[float]]) -> str:
    count, rates = max(rates_by_connection_count.items(), key=lambda item: statistics.median(item[1]))
    return f"{statistics.median(rates):,.0f} ({min(rates):,.0f} to {max(rates):,.0f}) at {count}"


def main() -> None:
    arguments = parse_arguments()
    with launch_servers(arguments, arguments.servers) as launched_servers:
        servers = {}
        for specification, launched_server in launched_servers:
            if not isinstance(launched_server, PostgresqlProtocolServer):
                raise SystemExit(f"server {specification.label} does not use the PostgreSQL protocol")
            load_tables(arguments, launched_server)
            servers[launched_server] = specification.connection_counts
        lines = [f"| Pattern | {' | '.join(specification.label for specification in arguments.servers)} |"]
        for pattern in arguments.patterns:
            rates: dict[object, dict[int, list[float]]] = {server: {} for server in servers}
            for _ in range(arguments.repeat_count):
                for server, connection_counts in servers.items():
                    for count in connection_counts:
                        rate = measure_rate(arguments, server, pattern, count)
                        check_balances(server, pattern)
                        rates[server].setdefault(count, []).append(rate)
                        print(f"{pattern} {server.program_path} {count}: {rate:,.0f}/s", flush=True)
            lines.append(f"| {pattern} | {' | '.join(map(format_best_rate, rates.values()))} |")
        print(*lines, sep="\n")
