#!/usr/bin/python3
"""Times each kind of SQL statement on TallyDB and on PostgreSQL, and prints a Markdown table.

Each statement runs on one connection through pgbench, with prepared statements, on the two servers
alternately. Before it is timed, both servers must return the same rows for it. The tool replaces the
tables timing_accounts, timing_entries and timing_scratch.
"""

import argparse
import re
import statistics
import subprocess
import sys
import tempfile

import psycopg

SCHEMA = """
DROP TABLE IF EXISTS timing_scratch, timing_entries, timing_accounts;
CREATE TABLE timing_accounts (id bigint PRIMARY KEY, code text NOT NULL UNIQUE, region int NOT NULL,
    balance numeric(18,2) NOT NULL CHECK (balance >= 0));
CREATE TABLE timing_entries (id bigint PRIMARY KEY, account_id bigint NOT NULL, amount bigint NOT NULL,
    memo text, created_at timestamptz NOT NULL);
CREATE INDEX ON timing_entries (account_id, created_at);
CREATE TABLE timing_scratch (id bigint PRIMARY KEY, account_id bigint REFERENCES timing_accounts, amount bigint);
INSERT INTO timing_accounts SELECT n, 'code' || n, n % 50, 1000000 FROM generate_series(1, {account_count}) n;
INSERT INTO timing_entries SELECT n, n * 7919 % {account_count} + 1, n * 104729 % 10007, 'memo ' || n * 31 % 9973,
    timestamptz '2024-01-01' + n * interval '1 second' FROM generate_series(1::bigint, {entry_count}) n;
VACUUM ANALYZE
"""

# :account and :entry are random existing identifiers, and :fresh is a random unused one.
STATEMENTS = {
    "Primary key lookup": "SELECT * FROM timing_accounts WHERE id = :account",
    "Unique index lookup": "SELECT * FROM timing_accounts WHERE code = 'code' || :account::bigint",
    "Five keys (IN)": "SELECT * FROM timing_entries WHERE id IN (:entry, :account, 3, 500, 900) ORDER BY id",
    "Key range, 100 rows": "SELECT * FROM timing_entries WHERE id BETWEEN :entry AND :entry::bigint + 99 ORDER BY id",
    "Key range, sum of 100": "SELECT sum(amount) FROM timing_entries WHERE id >= :entry AND id < :entry::bigint + 100",
    "Index range, 10 rows": "SELECT * FROM timing_entries WHERE account_id = :account ORDER BY created_at",
    "Index range, newest row": "SELECT * FROM timing_entries WHERE account_id = :account "
    "ORDER BY created_at DESC LIMIT 1",
    "Index range, count": "SELECT count(*) FROM timing_entries WHERE account_id = :account",
    "max of the key": "SELECT max(id) FROM timing_entries",
    "Join of one account": "SELECT a.code, sum(e.amount) FROM timing_accounts a JOIN timing_entries e "
    "ON e.account_id = a.id WHERE a.id = :account GROUP BY a.code",
    "FOR UPDATE": "SELECT id FROM timing_accounts WHERE id = :account FOR UPDATE",
    "Scan: count": "SELECT count(*) FROM timing_entries",
    "Scan: filter and sum": "SELECT sum(amount) FROM timing_entries WHERE amount > 5000 AND memo LIKE '%7'",
    "Scan: top 10": "SELECT id FROM timing_entries ORDER BY amount DESC, id LIMIT 10",
    "Scan: sort": "SELECT id FROM timing_entries ORDER BY memo, id OFFSET {entry_count} - 1",
    "Scan: GROUP BY": "SELECT max(total) FROM (SELECT sum(amount) AS total FROM timing_entries GROUP BY account_id) t",
    "Scan: count DISTINCT": "SELECT count(DISTINCT memo) FROM timing_entries",
    "Scan: join": "SELECT a.region, sum(e.amount) FROM timing_entries e JOIN timing_accounts a "
    "ON a.id = e.account_id GROUP BY 1 ORDER BY 1",
    "Scan: NOT EXISTS": "SELECT count(*) FROM timing_accounts a WHERE NOT EXISTS "
    "(SELECT 1 FROM timing_entries e WHERE e.account_id = a.id AND e.amount = 1)",
    "Scan: all rows": "SELECT * FROM timing_entries ORDER BY id",
    "UPDATE by key": "UPDATE timing_accounts SET balance = balance + 1 WHERE id = :account",
    "UPDATE by unique index": "UPDATE timing_accounts SET balance = balance + 1 "
    "WHERE code = 'code' || :account::bigint",
    "UPDATE of 100 rows": "UPDATE timing_entries SET amount = amount + 1 "
    "WHERE id >= :entry AND id < :entry::bigint + 100",
    "INSERT with foreign key": "INSERT INTO timing_scratch VALUES (:fresh, :account, 1)",
    "INSERT of 100 rows": "INSERT INTO timing_scratch SELECT :fresh::bigint + n, NULL, n FROM generate_series(1, 100) n",
    "Upsert": "INSERT INTO timing_scratch VALUES (:account, NULL, 1) "
    "ON CONFLICT (id) DO UPDATE SET amount = timing_scratch.amount + 1",
    "INSERT and DELETE by key": "INSERT INTO timing_scratch VALUES (:fresh, NULL, 1);\n"
    "DELETE FROM timing_scratch WHERE id = :fresh",
    "UPDATE of every account": "UPDATE timing_accounts SET balance = balance + 1",
}


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tallydb", required=True, help="libpq connection string")
    parser.add_argument("--postgresql", required=True, help="libpq connection string")
    parser.add_argument("--entry-count", type=int, default=1_000_000, help="at least 1000; ten per account")
    parser.add_argument("--seconds", type=int, default=1, help="duration of each run")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--filter", default="", help="regular expression that selects statements by name")
    parser.add_argument("--skip-load", action="store_true", help="use the tables of an earlier run")
    parser.add_argument("--pgbench", default="/usr/lib/postgresql/15/bin/pgbench")
    return parser.parse_args()


def load_tables(connection_string, sizes):
    with psycopg.connect(connection_string, autocommit=True) as connection:
        for statement in SCHEMA.format(**sizes).split(";"):
            connection.execute(statement)


def get_sample_result(connection_string, statement):
    """Returns the row count and rows of `statement` for fixed values, and rolls it back."""
    for name, value in {"account": 7, "entry": 123, "fresh": -1000}.items():
        statement = statement.replace(f":{name}", f"({value})")
    with psycopg.connect(connection_string) as connection:
        cursor = connection.execute(statement)
        result = (cursor.rowcount, cursor.fetchall() if cursor.description else None)
        connection.rollback()
    return result


def measure_latency_us(arguments, connection_string, statement, sizes):
    with tempfile.NamedTemporaryFile("w", suffix=".sql") as script:
        script.write(
            f"\\set account random(1, {sizes['account_count']})\n"
            f"\\set entry random(1, {sizes['entry_count'] - 100})\n"
            f"\\set fresh random(1000000000, 4000000000000000000)\n{statement};\n"
        )
        script.flush()
        output = subprocess.run(
            [
                arguments.pgbench,
                "-n",
                "-M",
                "prepared",
                "-T",
                str(arguments.seconds),
                "-f",
                script.name,
                connection_string,
            ],
            check=True,
            stdout=subprocess.PIPE,
            text=True,
        ).stdout
    return 1e6 / float(re.search(r"tps = ([0-9.]+)", output)[1])


def format_latencies(latencies):
    return f"{statistics.median(latencies):,.0f} ({min(latencies):,.0f} to {max(latencies):,.0f})"


def main():
    arguments = parse_arguments()
    sizes = {"entry_count": arguments.entry_count, "account_count": arguments.entry_count // 10}
    servers = [arguments.tallydb, arguments.postgresql]
    if not arguments.skip_load:
        for server in servers:
            load_tables(server, sizes)
    statements = {
        name: text.format(**sizes) for name, text in STATEMENTS.items() if re.search(arguments.filter, name)
    }
    for name, statement in statements.items():
        if get_sample_result(servers[0], statement) != get_sample_result(servers[1], statement):
            sys.exit(f"the servers return different results for {name!r}")
    print("| Statement | TallyDB, µs | PostgreSQL, µs | Speedup |\n|---|--:|--:|--:|")
    for name, statement in statements.items():
        runs = [
            [measure_latency_us(arguments, server, statement, sizes) for server in servers]
            for _ in range(arguments.repeat_count)
        ]
        ours, theirs = zip(*runs)
        print(
            f"| {name} | {format_latencies(ours)} | {format_latencies(theirs)} | "
            f"{statistics.median(theirs) / statistics.median(ours):.2f} |",
            flush=True,
        )


if __name__ == "__main__":
    main()
