"""ALTER COLUMN TYPE removes the modifier of a key column (numeric(10,2) to numeric) without a rewrite. The
stream's `delete` of an older row then has another key text than its `put`, so a consumer keeps the row.

Cause: AddKeyColumns (src/sql/catalog/row_formatter.cc) applies the current modifier, so the key that
log-dump.md tells a consumer to use is not stable.
--control omits the ALTER TABLE.
"""
import json
import signal

from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_command

CASES = {"prices": ("numeric(10,2)", "numeric", "1.5"), "codes": ("char(5)", "bpchar", "'a'")}
with open_group(1) as group:
    for table, (old_type, new_type, value) in CASES.items():
        group.commit_sql(f"CREATE TABLE {table} (id {old_type} PRIMARY KEY)")
        group.commit_sql(f"INSERT INTO {table} VALUES ({value})")
        if not IS_CONTROL:
            group.commit_sql(f"ALTER TABLE {table} ALTER id TYPE {new_type}")
        group.commit_sql(f"DELETE FROM {table}")
    group.nodes[0].stop_server(signal.SIGTERM)
    lines = run_command("log", "dump", "--json", "--data-dir", group.nodes[0].directory).stdout.splitlines()
    for table in CASES:
        keys = set()
        for row in (row for line in lines for row in json.loads(line)["rows"] if row["table"] == table):
            if row["operation"] == "drop":
                keys.clear()
            else:
                (keys.add if row["operation"] == "put" else keys.discard)(row.get("key", row["values"])["id"])
        check_equal(f"keys of {table} that the consumer retains", keys, set())
exit_with_result()
