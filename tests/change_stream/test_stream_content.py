"""Each line of `tallydb log dump` identifies its tables and rows, and has all their columns."""

import json

from support.commands import run_tallydb


def dump_rows(group, *arguments):
    output = run_tallydb("log", "dump", "--json", "--data-dir", group.nodes[0].data_directory, *arguments)
    return [row for line in output.stdout.splitlines() for row in json.loads(line)["rows"]
            if row["table"] != "pg_catalog"]


def test_tables_have_distinct_names(start_group):
    group = start_group(1)
    stream_names = {
        "wallet.accounts": "wallet.accounts",
        '"wallet.accounts"': '"wallet.accounts"',
        '"""wallet.accounts"""': '"""wallet.accounts"""',
        'wallet."A"': 'wallet."A"',
        '"wallet.""A"""': '"wallet.""A"""',
        "pg_catalog": '"pg_catalog"',
        "keyspace_16384": '"keyspace_16384"',
        "keyspace_usage": "keyspace_usage",
        '"Mixed Case"': "Mixed Case",
    }
    with group.connect() as connection:
        connection.execute("CREATE SCHEMA wallet")
        for name in stream_names:
            connection.execute(f"CREATE TABLE {name} AS SELECT 1 AS id")

    assert [row["table"] for row in dump_rows(group)] == list(stream_names.values())
