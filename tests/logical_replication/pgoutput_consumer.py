"""A consumer of pgoutput that keeps a copy of the tables, and checks every old row against that copy."""

import collections
import io
import select
import struct

import psycopg2
import psycopg2.extras

from support.replica_group import HOST, query_value
from support.waiting import wait_until

Relation = collections.namedtuple("Relation", ["name", "column_names", "key_names"])


def parse_lsn(text):
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def open_replication_cursor(group, node=None, **options):
    if node:
        options.update(host=HOST, port=node.sql_port, target_session_attrs="any")
    return psycopg2.connect(connection_factory=psycopg2.extras.LogicalReplicationConnection,
                            **{**group.get_connection_options(), **options}).cursor()


def read_text_rows(connection, query):
    """Returns the rows of `query` as dictionaries of text values."""
    result = connection.execute(query).pgresult
    names = [result.fname(index).decode() for index in range(result.nfields)]
    values = [[result.get_value(row, index) for index in range(len(names))] for row in range(result.ntuples)]
    return [{name: None if value is None else value.decode() for name, value in zip(names, row)}
            for row in values]


class MessageReader(io.BytesIO):
    def read_integer(self, code):
        return struct.unpack(f"!{code}", self.read(struct.calcsize(code)))[0]

    def read_string(self):
        return b"".join(iter(lambda: self.read(1), b"\0")).decode()

    def read_row(self, relation):
        assert self.read_integer("H") == len(relation.column_names)
        return {name: None if self.read(1) == b"n" else self.read(self.read_integer("I")).decode()
                for name in relation.column_names}


class TableCopy:
    """`changes` has a (kind, table name, old row, new row) tuple for each committed change."""

    def __init__(self):
        self.relations, self.pending_changes, self.changes, self.end_lsn = {}, [], [], 0
        self.initial_rows = {}  # By table name, until a Relation message gives the key.
        self.rows_by_key = collections.defaultdict(lambda: collections.defaultdict(list))

    def apply_message(self, payload):
        reader = MessageReader(payload)
        kind = reader.read(1).decode()
        if kind == "B":
            self.pending_changes = []
        elif kind == "R":
            oid, _, name, _ = reader.read(4), reader.read_string(), reader.read_string(), reader.read(1)
            columns = [(reader.read_integer("B"), reader.read_string(), reader.read(8))
                       for _ in range(reader.read_integer("H"))]
            self.relations[oid] = Relation(name, [column[1] for column in columns],
                                           [column[1] for column in columns if column[0]])
        elif kind in "IUD":
            relation = self.relations[reader.read(4)]
            rows = {marker: reader.read_row(relation) for marker in iter(lambda: reader.read(1), b"")}
            self.pending_changes.append((kind, relation, rows.get(b"O") or rows.get(b"K"), rows.get(b"N")))
        elif kind == "T":
            table_count, _ = reader.read_integer("I"), reader.read(1)
            for _ in range(table_count):
                self.pending_changes.append((kind, self.relations[reader.read(4)], None, None))
        elif kind == "C":
            end_lsn = struct.unpack_from("!Q", payload, 10)[0]
            assert end_lsn > self.end_lsn
            self.end_lsn = end_lsn
            for change in self.pending_changes:
                self._apply_change(*change)
        else:
            assert kind == "Y"

    def _apply_change(self, kind, relation, old_row, new_row):
        def find_rows(row):
            return self.rows_by_key[relation.name][tuple(row[name] for name in relation.key_names)]

        self.changes.append((kind, relation.name, old_row, new_row))
        for row in self.initial_rows.pop(relation.name, []):
            find_rows(row).append(row)
        if kind == "T":
            self.rows_by_key[relation.name].clear()
        if kind in "UD":
            assert find_rows(old_row or new_row), f"{relation.name} lacks {old_row or new_row}"
            find_rows(old_row or new_row).pop()
        if new_row:
            find_rows(new_row).append(new_row)

    def assert_table_is_equal(self, connection, name, query=None):
        def count_rows(rows):
            return collections.Counter(tuple(row.items()) for row in rows)

        changed_rows = [row for rows in self.rows_by_key[name].values() for row in rows]
        assert (count_rows(self.initial_rows.get(name, changed_rows))
                == count_rows(read_text_rows(connection, query or f"TABLE {name}")))


class Consumer(TableCopy):
    """Creates a slot on `node`, and copies `table_names` from its snapshot."""

    def __init__(self, group, slot_name="capture", table_names=(), node=None, publications="capture"):
        super().__init__()
        self.group, self.slot_name, self.publications = group, slot_name, publications
        cursor = open_replication_cursor(group, node)
        cursor.execute(f'CREATE_REPLICATION_SLOT "{slot_name}" LOGICAL pgoutput')
        _, lsn, snapshot_name, _ = cursor.fetchone()
        self.snapshot_lsn = parse_lsn(lsn)
        with (node or group).connect() as connection:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            connection.execute(f"SET TRANSACTION SNAPSHOT '{snapshot_name}'")
            self.initial_rows = {name: read_text_rows(connection, f"TABLE {name}") for name in table_names}
        cursor.connection.close()

    def start_stream(self, node=None):
        cursor = open_replication_cursor(self.group, node)
        cursor.start_replication(self.slot_name, start_lsn=self.end_lsn,
                                 options={"proto_version": "1", "publication_names": self.publications})
        return cursor

    def read_changes(self, node=None, message_limit=None):
        """Streams up to the current position. Returns the LSN and the payload of each message."""
        with self.group.connect() as connection:
            target_lsn = parse_lsn(query_value(connection, "SELECT pg_current_wal_lsn()"))
        cursor, messages = self.start_stream(node), []

        def read_available_messages():
            while len(messages) != message_limit:
                if message := cursor.read_message():
                    messages.append((message.data_start, message.payload))
                    self.apply_message(message.payload)
                elif cursor.wal_end >= target_lsn or not select.select([cursor], [], [], 0.1)[0]:
                    return cursor.wal_end >= target_lsn
            return True

        try:
            wait_until(read_available_messages, f"the stream reaches target_lsn={target_lsn}")
            cursor.send_feedback(flush_lsn=self.end_lsn, force=True)
        finally:
            cursor.connection.close()
        return messages
