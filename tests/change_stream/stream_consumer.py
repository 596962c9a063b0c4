"""A consumer of `tallydb log dump --follow` that keeps a copy of the tables, as docs/log-dump.md says."""

import json
import subprocess
import threading
from collections import defaultdict

from support.paths import TALLYDB_EXECUTABLE
from support.waiting import wait_until


class TableCopy:
    def __init__(self):
        self.layout = []
        self.rows = {}  # By key; the values are by column position.

    def apply_row(self, row):
        values = {position: row["values"][column["name"]] for position, column in enumerate(self.layout)
                  if column and column["name"] in row["values"]}
        assert len(values) == len(row["values"]), f"{list(row['values'])} differs from {self.layout}"
        key_values = row.get("key", row["values"])
        key = row.get("row_id") or tuple(
            key_values[column["name"]] for column in self.layout if column and column.get("is_key"))
        if row["operation"] == "put":
            self.rows[key] = values
        else:
            self.rows.pop(key, None)

    def list_rows(self):
        return [{column["name"]: values.get(position, column.get("initial_value"))
                 for position, column in enumerate(self.layout) if column} for values in self.rows.values()]


class StreamConsumer:
    """Applies an entry once a later one has started. Use it as a context manager."""

    def __init__(self, *target):
        self.tables = defaultdict(TableCopy)
        self.chunk_rows = defaultdict(list)  # By large_write_id.
        self.applied_index = 0
        self.process = None
        self._target = target
        self._reader = None
        self.lines = []

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.stop()

    def start(self, *arguments):
        command = [TALLYDB_EXECUTABLE, "log", "dump", "--follow", *self._target, *arguments]
        self.process = subprocess.Popen([str(word) for word in command], stdout=subprocess.PIPE)
        self.lines = []
        self._reader = threading.Thread(target=self._read_lines)
        self._reader.start()

    def stop(self):
        self.process.kill()
        self.process.wait()
        self._reader.join()

    def resume(self, uses_token=True):
        """Restarts the stream at the first line that is not applied."""
        self.stop()
        self.start(*(["--resume", self.lines[0]["resume_token"]] if uses_token
                     else ["--from-index", self.applied_index + 1, "--ignore-history"]))

    def apply_until(self, index):
        """Applies the entries up to `index`. A later entry must follow."""
        def get_line():
            assert self.lines or self.process.poll() is None, "the follower has exited"
            return self.lines and self.lines[0]

        while (wait_until(get_line, f"the stream passes index {index}")["index"] or 0) <= index:
            self._apply_line(self.lines.pop(0))
        self.applied_index = index

    def _read_lines(self):
        for line in self.process.stdout:
            if line.endswith(b"\n"):
                self.lines.append(json.loads(line))

    def _apply_line(self, line):
        if line["type"] == "chunk":
            self.chunk_rows[line["large_write_id"]] += line["rows"]
        elif line["type"] not in ("seal", "prepare"):
            rows = line["rows"] + self.chunk_rows.pop(line.get("large_write_id"), [])
            if line["type"] in ("commit", "commit_prepared"):
                self._apply_transaction(rows)

    def _apply_transaction(self, rows):
        assert not [row["table"] for row in rows if row["table"].startswith("keyspace_")]
        while rows and rows[0]["operation"] == "drop":
            self.tables.pop(rows.pop(0)["table"])
        definitions = []
        while rows and rows[0]["table"] == "pg_catalog":
            if "columns" in (values := rows.pop(0)["values"]):
                old_name = values.get("previous_name", values["name"])
                definitions.append((values, self.tables.pop(old_name, None) or TableCopy()))
        for values, table in definitions:
            table.layout = json.loads(values["columns"])
            self.tables[values["name"]] = table
        for row in rows:
            assert row["operation"] != "drop"
            self.tables[row["table"]].apply_row(row)
