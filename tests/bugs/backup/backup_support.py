"""A consumer of the change stream that follows docs/log-dump.md, and functions that the scripts share."""
import contextlib
import json
import subprocess
import sys
import time
from pathlib import Path

import psycopg2

from audit_support import EXECUTABLE, execute_sql, open_connection, run_command, wait_until

IS_CONTROL = "--control" in sys.argv


class Consumer:
    """Applies lines in the documented order. Keys are compared as the text that the stream prints."""

    def __init__(self):
        self.tables, self.chunks, self.problems = {}, {}, []

    def apply_line(self, line):
        write_id = line.get("large_write_id")
        if line["type"] == "chunk":
            self.chunks.setdefault(write_id, []).extend(line["rows"])
        elif line["type"] in ("abort", "rollback_prepared"):
            self.chunks.pop(write_id, None)
        elif line["type"] in ("commit", "commit_prepared"):
            self.apply_rows(line["rows"])
            self.apply_rows(self.chunks.pop(write_id, []))

    def apply_rows(self, rows):
        for row in rows:
            if row["operation"] == "drop" and self.tables.pop(row["table"], None) is None:
                self.problems.append(f"drop of an unknown table: {row}")
        definitions = [row["values"] for row in rows if row["table"] == "pg_catalog" and "columns" in row["values"]]
        previous_tables = [self.tables.pop(values.get("previous_name", values["name"]), None) if "previous_name" in values else None for values in definitions]
        for values, table in zip(definitions, previous_tables):
            if "previous_name" not in values:
                table = self.tables.get(values["name"])
            table = table or {"columns": [], "rows": {}}
            columns = json.loads(values["columns"])
            for stored_row in table["rows"].values():
                stored_row.extend(column and column.get("initial_value") for column in columns[len(stored_row):])
            table["columns"] = columns
            self.tables[values["name"]] = table
        for row in rows:
            if row["table"] == "pg_catalog" or row["operation"] == "drop":
                continue
            if (table := self.tables.get(row["table"])) is None:
                self.problems.append(f"row of an unknown table: {row}"[:200])
                continue
            columns, values = [column for column in table["columns"] if column], row["values"]
            key = row.get("row_id") or tuple(row.get("key", values).get(column["name"]) for column in columns if column.get("is_key"))
            if row["operation"] == "delete":
                table["rows"].pop(key, None)
                continue
            if list(values) != [column["name"] for column in columns]:
                self.problems.append(f"put lacks columns of {[column['name'] for column in columns]}: {row}"[:300])
            table["rows"][key] = [column and values.get(column["name"]) for column in table["columns"]]

    def get_tables(self):
        return {name: sorted((tuple(value for value, column in zip(row, table["columns"]) if column) for row in table["rows"].values()), key=repr)
                for name, table in self.tables.items()}


def replay_lines(lines):
    consumer = Consumer()
    for line in lines:
        consumer.apply_line(line)
    return consumer


def read_tables(connection):
    """Returns the text of all rows of each stored table, by its name in the change stream."""
    tables = {}
    for schema, name in execute_sql(connection, """SELECT n.nspname, c.relname FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
            WHERE c.relkind IN ('r', 'm') AND n.nspname NOT LIKE 'pg\\_%' AND n.nspname <> 'information_schema'"""):
        with connection.cursor() as cursor:
            try:
                cursor.execute(f'SELECT * FROM "{schema}"."{name}" LIMIT 0')
                if type_ids := tuple({column.type_code for column in cursor.description or ()}):
                    psycopg2.extensions.register_type(psycopg2.extensions.new_type(type_ids, "TEXT", lambda text, _: text), cursor)
                cursor.execute(f'SELECT * FROM "{schema}"."{name}"')
                rows = cursor.fetchall()
            except psycopg2.errors.ObjectNotInPrerequisiteState:
                rows = []
        tables[name if schema == "public" else f"{schema}.{name}"] = sorted(rows, key=repr)
    return tables


def start_follower(group, name, *options):
    path = group.root / name
    group.start_process(["log", "dump", "--follow", "--dir", group.directory, *options], path)
    return path


def query_restored_copy(group, repository, statement, *options):
    """Returns the result of statement on a restored node, or None if `restore` fails."""
    directory = group.root / f"restored-{time.time_ns()}"
    result = run_command("restore", "--repository", repository, "--data-dir", directory, "--port", group.base_port + 100,
                         "--set", "memory_budget_mb=256", *options, check=False)
    print("restore:", result.returncode, result.stdout[:60] or result.stderr.strip()[-300:])
    if result.returncode != 0:
        return None
    process = group.start_process(["server", "--data-dir", directory], group.root / "restored.log")
    rows = execute_sql(wait_until(lambda: open_connection([group.base_port + 100], group.password, "read-write")), statement)
    process.kill()
    process.wait()
    return rows


@contextlib.contextmanager
def mount_volume(path):
    """Mounts the power-loss file system, and yields a function that sends it a command of tests/power_loss/README.md."""
    path.mkdir()
    process = subprocess.Popen([Path(EXECUTABLE).with_name("power_loss_file_system"), path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def send_command(**command):
        print(json.dumps(command), file=process.stdin, flush=True)
        return json.loads(process.stdout.readline())

    try:
        send_command(command="get_statistics")
        yield send_command
    finally:
        process.stdin.close()
        process.wait(30)
