"""Records what clients send and receive while a group has faults, and checks the record against a model.

  check_history.py --seconds 120 --seed 1 [--faults kill,pause,...|none] [--fault-threads 2] [--no-ddl] [--plain-disks] [--set KEY=VALUE]
  check_history.py --variants unique_id,deferrable,no_action,partitioned,escrow,before_triggers     any subset; see format_schema
  check_history.py --voters 3                   three or more; the default is four
  check_history.py --upgrade                    starts with TALLYDB_0_3_0, upgrades one node at a time between the faults, and finalizes
  check_history.py --load-history FILE          checks a record that --save-history wrote
  check_history.py --faults ignored_syncs       must fail: the disks ignore fsync, and then lose power

The change stream supplies only the commit order. The model executes each committed transaction's statements in that order. Its rows must
equal the stream's row images, the clients' results, and every snapshot on every node at its tallydb_applied_index(), by table scan, index
scan and key lookup. Each run also plants anomalies in a copy of its record, and fails unless the checker reports each of them.
Exit code 0: no violation. Read the summary too: it lists the errors with no fault in progress, and the longest interval without a commit.
Needs root, nft and /dev/fuse. At commit 97dc159, `--variants no_action --ignored-violations notification_order_in_entry` avoids the known defects.
"""
import argparse
import bisect
import collections
import contextlib
import copy
import hashlib
import itertools
import json
import multiprocessing
import os
import pickle
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

from history_support import (Connection, EXECUTABLE, SYNC, connect_primary, encode_extended, encode_query,
                             enter_private_namespaces, get_host, list_node_indexes, open_cluster, wait_until)

MODULUS, BULK_ROW_COUNT, INFINITY = 1000000007, 3000, float("inf")
INVERSE_OF_31 = pow(31, -1, MODULUS)
INITIAL_ROWS = {"chains": {key: (key, 0) for key in range(64)}, "wallets": {key: (100, 0) for key in range(16)}, "items": {}, "parts": {},
                "children": {}, "totals": {0: (0, 0), 1: (0, 0)}, "slots": {}, "bulk": {key: (0, 0) for key in range(BULK_ROW_COUNT)}}
COLUMNS = "id int PRIMARY KEY, value bigint NOT NULL, tag bigint NOT NULL"
SCHEMA = f"""
CREATE TABLE operations (id bigint PRIMARY KEY); CREATE SEQUENCE numbers;
CREATE TABLE chains ({COLUMNS}); CREATE INDEX chains_value ON chains (value);
CREATE TABLE wallets ({COLUMNS}, CHECK (value >= 0)) WITH (row_locking = 'escrow');
CREATE TABLE items ({COLUMNS} UNIQUE); CREATE INDEX items_value ON items (value);
CREATE TABLE children ({COLUMNS} REFERENCES items ON DELETE CASCADE ON UPDATE CASCADE); CREATE INDEX children_tag ON children (tag);
CREATE TABLE parts ({COLUMNS}) PARTITION BY RANGE (id); CREATE INDEX parts_value ON parts (value);
{"".join(f"CREATE TABLE parts_{i} PARTITION OF parts FOR VALUES FROM ({i * 10}) TO ({i * 10 + 10});" for i in range(4))}
CREATE TABLE totals ({COLUMNS}) WITH (row_locking = 'escrow');
CREATE TABLE slots ({COLUMNS}); CREATE INDEX slots_tag ON slots (tag);
CREATE TABLE bulk ({COLUMNS}, payload text DEFAULT repeat('x', 800)); CREATE INDEX bulk_value ON bulk (value);
CREATE TABLE lock_padding (id int PRIMARY KEY); INSERT INTO lock_padding SELECT generate_series(1, 16500);
CREATE TABLE padding (id int PRIMARY KEY, payload text); CREATE TABLE heartbeats (id int PRIMARY KEY, value bigint);
CREATE FUNCTION update_totals() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF TG_OP <> 'INSERT' THEN UPDATE totals SET value = value - OLD.value, tag = tag - 1 WHERE id = OLD.id % 2; END IF;
  IF TG_OP <> 'DELETE' THEN UPDATE totals SET value = value + NEW.value, tag = tag + 1 WHERE id = NEW.id % 2; END IF;
  RETURN NULL; END $$;
CREATE TRIGGER update_totals AFTER INSERT OR UPDATE OR DELETE ON parts FOR EACH ROW EXECUTE FUNCTION update_totals();
CREATE FUNCTION advance_chain(key int, operand bigint) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE old_value bigint; BEGIN
  PERFORM 1 FROM chains WHERE id = key FOR UPDATE;
  IF operand % 3 = 0 THEN SELECT value INTO STRICT old_value FROM chains WHERE id = key;
  ELSIF operand % 3 = 1 THEN SELECT value INTO STRICT old_value FROM chains WHERE id + 0 = key;
  ELSE SELECT value INTO STRICT old_value FROM (SELECT id, value FROM chains WHERE value >= 0 ORDER BY value LIMIT 1000) s WHERE id + 0 = key; END IF;
  UPDATE chains SET value = (old_value * 31 + operand) % {MODULUS} WHERE id = key;
  RETURN (SELECT value FROM chains WHERE id = key); END $$;
INSERT INTO chains SELECT i, i, 0 FROM generate_series(0, 63) i; INSERT INTO wallets SELECT i, 100, 0 FROM generate_series(0, 15) i;
INSERT INTO totals VALUES (0, 0, 0), (1, 0, 0); INSERT INTO bulk SELECT i, 0, 0 FROM generate_series(0, {BULK_ROW_COUNT - 1}) i"""
ADVANCE = f"value = ({{table}}.value * 31 + {{operand}}) % {MODULUS}"
INSERT = "INSERT INTO {table} (id, value, tag) VALUES ({key}, {operand}, {other})"
STATEMENTS = {
    "marker": "INSERT INTO operations VALUES ({operand})",
    "advance": f"UPDATE {{table}} SET {ADVANCE} WHERE id = {{key}}",
    "advance_returning": f"UPDATE {{table}} SET {ADVANCE} WHERE id = {{key}} RETURNING value",
    "advance_function": "SELECT advance_chain({key}, {operand})",
    "advance_by_tag": f"UPDATE items SET {ADVANCE} WHERE tag = {{other}} RETURNING value",
    "advance_range": f"UPDATE {{table}} SET {ADVANCE} WHERE id BETWEEN {{key}} AND {{other}}",
    "read": "SELECT value FROM {table} WHERE id = {key}",
    "lock": "SELECT value FROM {table} WHERE id = {key} FOR UPDATE",
    "share": "SELECT value FROM {table} WHERE id = {key} FOR SHARE",
    "credit": "UPDATE wallets SET value = value + {other}, tag = {operand} WHERE id = {key}",
    "credit_returning": "UPDATE wallets SET value = value + {other}, tag = {operand} WHERE id = {key} RETURNING value",
    "credit_upsert": "INSERT INTO wallets (id, value, tag) VALUES ({key}, {other}, {operand}) ON CONFLICT (id) DO UPDATE SET value = wallets.value + excluded.value, tag = excluded.tag",
    "debit": "UPDATE wallets SET value = value - {other} WHERE id = {key} AND value >= {other}",
    "debit_unchecked": "UPDATE wallets SET value = value - {other} WHERE id = {key}",
    "insert": INSERT,
    "insert_or_skip": INSERT + " ON CONFLICT (id) DO NOTHING",
    "upsert": INSERT + f" ON CONFLICT (id) DO UPDATE SET {ADVANCE} RETURNING value",
    "merge": f"MERGE INTO {{table}} USING (SELECT {{key}} AS key) s ON id = s.key WHEN MATCHED THEN UPDATE SET {ADVANCE} "
             "WHEN NOT MATCHED THEN INSERT (id, value, tag) VALUES ({key}, {operand}, {other})",
    "delete": "DELETE FROM {table} WHERE id = {key} RETURNING value",
    "move": "UPDATE {table} SET id = {other} WHERE id = {key} RETURNING value",
    "set_tag": "UPDATE {table} SET tag = {other} WHERE id = {key} RETURNING value",
    "sum_by_key": "SELECT coalesce(sum(value), 0) FROM slots WHERE id BETWEEN {key} AND {key} + 3",
    "sum_by_tag": "SELECT coalesce(sum(value), 0) FROM slots WHERE tag = {other}",
    "first_after": "SELECT coalesce((SELECT value FROM slots WHERE id >= {key} ORDER BY id LIMIT 1), 0)",
    "truncate": "TRUNCATE parts_{key}",
    "notify": "SELECT 1 FROM pg_notify('events', '{operand}')",
    "nextval": "SELECT nextval('numbers')",
    "nextval_returning": "INSERT INTO padding VALUES (-{key}, '') ON CONFLICT (id) DO UPDATE SET payload = '' RETURNING nextval('numbers')",
    "transaction_id": "SELECT pg_current_xact_id()::text::bigint",
    "snapshot_index": "SELECT tallydb_applied_index()",
    "lock_many": "SELECT count(*) FROM (SELECT 1 FROM lock_padding FOR KEY SHARE) locked",
    "write_padding": "INSERT INTO padding SELECT {key} * 1000 + i, repeat('x', 100000) FROM generate_series(1, {other}) i ON CONFLICT (id) DO UPDATE SET payload = excluded.payload",
}
PREDICATES = ["id = {key}"] * 6 + ["id + 0 = {key}", "id IN ({key}, -5)", "id >= {key} AND id < {key} + 1", "id IN (SELECT {key})", "id = {key} AND tag >= 0", "id = ANY (ARRAY[{key}])"]
SKIPPABLE_KINDS = {"advance", "advance_returning", "advance_by_tag", "debit", "insert_or_skip", "delete", "move", "set_tag", "lock", "share", "merge"}
DIGEST = f"coalesce(sum(((id + 1) * (value + 1) + (id + 7) * (tag + 3) * 13) % {MODULUS}), 0)"
SNAPSHOT_READS = ([(table, None, f"SELECT {DIGEST} FROM {table}") for table in INITIAL_ROWS]
                  + [(table, None, f"SELECT {DIGEST} FROM (SELECT id, value, tag FROM {table} WHERE {column} >= 0 ORDER BY {column} {direction} LIMIT 5000) s")
                     for table, column, direction in [("chains", "value", ""), ("items", "value", "DESC"), ("items", "tag", ""), ("children", "tag", ""), ("children", "value", ""),
                                                      ("parts", "value", ""), ("slots", "tag", ""), ("bulk", "value", ""), ("wallets", "value", ""), ("wallets", "tag", "")]]
                  + [(table, key, f"SELECT value FROM {table} WHERE id = {key}") for table in INITIAL_ROWS for key in (0, 1)])
DDL_STATEMENTS = [
    *[[f"REINDEX INDEX {option} {name}"] for option in ("", "CONCURRENTLY", "CONCURRENTLY") for name in ("chains_value", "items_value", "items_tag_key", "children_tag", "slots_tag", "bulk_value")],
    *[[f"CREATE INDEX CONCURRENTLY {table}_{column} ON {table} ({column})", "SELECT pg_sleep(0.5)", f"DROP INDEX CONCURRENTLY IF EXISTS {table}_{column}"]
      for table, column in [("wallets", "value"), ("wallets", "tag"), ("children", "value")] * 2],
    *[[f"ALTER TABLE {table} SET (row_locking = 'exclusive')", "SELECT pg_sleep(0.2)", f"ALTER TABLE {table} SET (row_locking = 'escrow')"] for table in ("wallets", "totals") * 2],
    *[[f"ALTER TABLE {table} ADD COLUMN IF NOT EXISTS extra int DEFAULT 5", f"ALTER TABLE {table} ALTER extra TYPE bigint USING extra + 1", f"ALTER TABLE {table} DROP COLUMN IF EXISTS extra"]
      for table in ("chains", "wallets", "items", "children", "slots", "bulk", "totals")],
    *[[f"ALTER SEQUENCE numbers {option}"] for option in ("MAXVALUE 900000000000", "NO MAXVALUE", "INCREMENT 2", "INCREMENT 1", "OWNED BY operations.id", "OWNED BY NONE")],
    ["GRANT USAGE ON SEQUENCE numbers TO PUBLIC", "REVOKE USAGE ON SEQUENCE numbers FROM PUBLIC"],
    ["ALTER TABLE wallets ADD CONSTRAINT upper_bound CHECK (value < 10000000) NOT VALID", "ALTER TABLE wallets VALIDATE CONSTRAINT upper_bound", "ALTER TABLE wallets DROP CONSTRAINT IF EXISTS upper_bound"],
    *[[f"ALTER TABLE parts DETACH PARTITION parts_{i}; ALTER TABLE parts ATTACH PARTITION parts_{i} FOR VALUES FROM ({i * 10}) TO ({i * 10 + 10})"] for i in range(4)]]


def get_row_digest(key, row):
    return 0 if row is None else ((key + 1) * (row[0] + 1) + (key + 7) * (row[1] + 3) * 13) % MODULUS


def format_step(step):
    text = STATEMENTS[step["kind"]].replace("WHERE id = {key}", "WHERE " + step.get("predicate", PREDICATES[0])).format(**step)
    return f"WITH written AS ({text}) SELECT value FROM written" if step.get("uses_with") and text.endswith("RETURNING value") else text


def format_schema(variants):
    """Each variant changes the storage or the constraints of the tables, but not the results that the model expects."""
    schema = SCHEMA
    if "unique_id" in variants:
        schema = re.sub(r"(TABLE (?!parts|lock_padding|padding)\w+ \()id int PRIMARY KEY(.*?tag bigint NOT NULL[^,)]*)", r"\1id int NOT NULL UNIQUE\2", schema).replace("REFERENCES items", "REFERENCES items (id)")
    if "deferrable" in variants:
        schema = schema.replace("tag bigint NOT NULL UNIQUE", "tag bigint NOT NULL UNIQUE DEFERRABLE INITIALLY DEFERRED").replace("ON UPDATE CASCADE", "ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED")
    if "no_action" in variants:
        schema = schema.replace(" ON DELETE CASCADE ON UPDATE CASCADE", "")
    if "partitioned" in variants:
        for table in ("chains", "children", "slots", "wallets", "bulk"):
            schema = re.sub(rf"(CREATE TABLE {table} \(.*?\))( WITH \(.*?\))?;", lambda match: f"{match[1]} PARTITION BY HASH (id);" + "".join(
                f"CREATE TABLE {table}_hash{i} PARTITION OF {table} FOR VALUES WITH (MODULUS 3, REMAINDER {i}){match[2] or ''};" for i in range(3)), schema)
    if "escrow" in variants:
        schema += "".join(f"; ALTER TABLE {table} SET (row_locking = 'escrow')" for table in ("chains", "items", "children", "slots", "bulk"))
    if "before_triggers" in variants:
        schema += "; CREATE FUNCTION pass_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM count(*) FROM totals; IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$"
        schema += "".join(f"; CREATE TRIGGER pass_row BEFORE INSERT OR UPDATE OR DELETE ON {table} FOR EACH ROW EXECUTE FUNCTION pass_row()" for table in ("chains", "items", "children", "slots", "parts"))
    return schema


def parse_result(tag, rows):
    """Returns (row count, first value)."""
    return int(tag.split()[-1]) if tag[-1].isdigit() else 0, int(rows[0][0]) if rows else None


class Client:
    def __init__(self, number, options, stop_event, history):
        self.number, self.options, self.stop_event, self.history = number, options, stop_event, history
        self.random, self.ids, self.connection = random.Random(f"{options.seed}/{number}"), itertools.count(number * 10**6 + 1), None

    def record_error(self, reply, context, start_time):
        if reply.sqlstate:
            self.history["errors"].append({"sqlstate": reply.sqlstate, "message": reply.message, "context": context, "start": start_time, "end": time.monotonic()})
        return reply

    def run_query(self, text, context, connection=None):
        start_time, connection = time.monotonic(), connection or self.connection
        connection.send_bytes(encode_query(text) if ";" in text or self.random.random() < 0.5 else encode_extended(text) + SYNC)
        return self.record_error(connection.read_reply(), context, start_time)

    def query_session_commit_index(self):
        self.connection.send_bytes(encode_query("SELECT tallydb_session_commit_index()"))
        start_time, reply = time.monotonic(), self.connection.read_reply()
        if reply.sqlstate == "42883":  # The node runs a release before 0.5.0.
            return self.run_query("SELECT tallydb_last_commit_index()", "status")
        return self.record_error(reply, "status", start_time)

    def ensure_connection(self):
        if self.connection is None or self.connection.is_closed:
            self.connection = connect_primary(120, self.random.sample(list_node_indexes(), self.options.voters + 1))
            if self.connection is None:
                raise RuntimeError("no primary for 120 s")

    def connect_any_node(self):
        index = self.random.randrange(self.options.voters + 1)
        with contextlib.suppress(OSError):
            connection = Connection(get_host(index))
            connection.node_index = index
            return connection

    def choose_key(self, key_count, is_cold=False):
        return self.random.randrange(3, key_count) if is_cold else self.random.randrange(3 if self.random.random() < 0.6 else key_count)

    def create_step(self, family, is_cold):
        choose = self.random.choice
        step = {"table": family, "operand": self.random.randrange(1, MODULUS), "other": self.random.randrange(40), "key": self.choose_key(40, is_cold),
                "predicate": choose(PREDICATES), "uses_with": self.random.random() < 0.15}
        if family == "chains":
            step.update(kind=choose(["advance", "advance_returning", "advance_function"] * 3 + ["read", "read", "lock", "share", "advance_range"]), key=self.choose_key(60, is_cold))
            step["other"] = step["key"] + 2
        elif family == "wallets":
            step.update(kind=choose(["credit", "credit_upsert", "debit", "debit", "debit"] * 4 + ["debit_unchecked", "read", "read"] + ["lock", "credit_returning"] * (not is_cold)),
                        key=self.choose_key(16), other=self.random.randint(1, 40))
        elif family in ("items", "parts"):
            step["kind"] = choose(["insert", "insert_or_skip", "upsert", "upsert", "merge", "delete", "delete", "move", "set_tag", "advance_returning", "lock", "read"] + ["advance_by_tag"] * (family == "items"))
            step["other"] = self.choose_key(40, is_cold) if step["kind"] == "move" else self.random.randrange(100)
        elif family == "children":
            step.update(kind=choose(["insert_or_skip", "upsert", "delete", "set_tag", "advance_returning"]), other=self.choose_key(40, is_cold))
        elif family == "slots":
            step.update(kind=choose(["sum_by_key", "sum_by_tag", "first_after", "upsert", "upsert", "delete", "set_tag"]), key=self.random.randrange(16), other=self.random.randrange(5))
        elif family == "bulk":
            step.update(kind=choose(["advance_returning", "advance", "read", "lock"]), key=self.choose_key(BULK_ROW_COUNT, is_cold))
        return step

    def create_transaction(self, mode, is_large=False, is_held=False):
        generator, transaction_id = self.random, next(self.ids)
        level = generator.choices(["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"], [75, 10, 15])[0] if mode in ("interactive", "explicit") and not is_large else "READ COMMITTED"
        families = [family for family in ["chains"] * 4 + ["wallets"] * 4 + ["items"] * 3 + ["parts"] * 2 + ["children"] * 2 + ["bulk"] if family in self.options.tables]
        families = ["slots"] * 20 + families[::3] if level == "SERIALIZABLE" else [generator.choice(families)] if generator.random() < 0.4 else families
        steps = [self.create_step(generator.choice(families), is_held) for _ in range(generator.randint(1, 4))]
        if generator.random() < 0.97:
            steps.sort(key=lambda step: (step["table"], step["key"]))
        is_two_phase = is_held or mode in ("interactive", "explicit") and generator.random() < (0.4 if is_large else 0.1)
        extra_steps = [{"kind": "marker", "operand": transaction_id}] + [{"kind": kind, "key": self.number} for kind in ("nextval", "nextval_returning", "transaction_id") if generator.random() < 0.25]
        if not is_two_phase and generator.random() < 0.2:
            extra_steps.append({"kind": "notify", "operand": transaction_id})
        if is_large:
            steps.insert(generator.choice([0, 0, generator.randint(0, len(steps))]), generator.choice(
                [{"kind": "advance_range", "table": "bulk", "key": 0, "other": BULK_ROW_COUNT - 1, "operand": transaction_id}] * 2 + [{"kind": "lock_many"}] * 2
                + [{"kind": "write_padding", "key": self.number, "other": generator.choice([25, 25, 90])}]
                + [{"kind": "truncate", "table": "parts", "key": generator.randrange(4)}] * (not self.options.no_ddl)))
        for step in steps if mode != "implicit" else []:
            step["savepoint"] = generator.choices([None, "release", "rollback"], [70, 20, 10])[0]
        for step in extra_steps:
            steps.insert(generator.choice([0, generator.randint(0, len(steps))]), step)
        if level != "READ COMMITTED":
            steps.insert(0, {"kind": "snapshot_index"})
        transaction = {"id": transaction_id, "mode": mode, "level": level, "steps": steps, "is_two_phase": is_two_phase, "is_held": is_held,
                       "outcome": "failed", "start": time.monotonic(), "end": INFINITY, "node": self.connection.node_index}
        self.history["transactions"].append(transaction)
        return transaction

    def get_final_statement(self, transaction):
        return f"PREPARE TRANSACTION '{transaction['id']}'" if transaction["is_two_phase"] else "COMMIT"

    def interrupt_request(self):
        """Sometimes cancels, terminates or abandons the request that was just sent. Returns the kind of interruption."""
        kind = self.random.choices(["", "cancel", "terminate", "disconnect"], [96, 2, 1, 1])[0]
        if kind:
            time.sleep(self.random.choice([0, 0, 0.001, 0.004]))
        if kind == "cancel":
            self.connection.send_cancel()
        elif kind == "terminate":
            with contextlib.suppress(OSError), contextlib.closing(Connection(self.connection.address[0], timeout_seconds=1)) as other:
                other.run_query(f"SELECT pg_terminate_backend({self.connection.pid})")
        elif kind == "disconnect":
            self.connection.close()
        return kind

    def run_interactive(self, transaction, has_begun=False):
        if not has_begun and self.run_query(f"BEGIN ISOLATION LEVEL {transaction['level']}", "begin").sqlstate:
            return
        for step in transaction["steps"]:
            if step.get("savepoint") and self.run_query("SAVEPOINT s", "savepoint").sqlstate:
                return
            step["start"] = time.monotonic()
            reply = self.run_query(format_step(step), f"{transaction['level']}")
            step["end"] = time.monotonic()
            if reply.results:
                step["result"] = parse_result(*reply.results[0])
            if reply.sqlstate:
                step["error"] = (reply.sqlstate, reply.message)
                if not step.get("savepoint") or self.connection.is_closed:
                    return
                step["savepoint"] = "rollback"
            if step.get("savepoint") and self.run_query("RELEASE s" if step["savepoint"] == "release" else "ROLLBACK TO s", "savepoint").sqlstate:
                return
        start_time, statement = time.monotonic(), self.get_final_statement(transaction)
        self.connection.send_bytes(encode_query(statement))
        interruption = self.interrupt_request()
        reply = self.record_error(self.connection.read_reply(), interruption or f"{transaction['level']}", start_time)
        transaction.update(outcome="ok" if reply.results and reply.results[0][0] != "ROLLBACK" else "unknown" if reply.is_unknown() else "failed",
                           end=time.monotonic(), error=(reply.sqlstate, reply.message, interruption))

    def run_batches(self, transactions):
        """Sends all transactions before it reads a reply, each as one simple query or as one pipeline with a Sync."""
        data, statement_lists = b"", []
        for transaction in transactions:
            statements = [(f"SET LOCAL statement_timeout = {self.random.randint(1, 3)}", None)] * (self.random.random() < 0.05)
            for step in transaction["steps"]:
                statements += [("SAVEPOINT s", None)] * bool(step.get("savepoint")) + [(format_step(step), step)]
                statements += [("RELEASE s" if step.get("savepoint") == "release" else "ROLLBACK TO s", None)] * bool(step.get("savepoint"))
            if transaction["mode"] == "explicit":
                statements = [(f"BEGIN ISOLATION LEVEL {transaction['level']}", None), *statements, (self.get_final_statement(transaction), None)]
            transaction["is_simple"] = self.random.random() < 0.5
            data += encode_query(";".join(text for text, _ in statements)) if transaction["is_simple"] else b"".join(encode_extended(text) for text, _ in statements) + SYNC
            data += encode_query("ROLLBACK") * 2 * (transaction["mode"] == "explicit")
            statement_lists.append(statements)
        self.connection.send_bytes(data)
        interruption = self.interrupt_request()
        for transaction, statements in zip(transactions, statement_lists):
            reply = self.record_error(self.connection.read_reply(), interruption or f"{transaction['level']}", transaction["start"])
            for (_, step), result in zip(statements, [*reply.results, None]):
                if step and result:
                    step["result"] = parse_result(*result)
                elif step and reply.sqlstate and not reply.is_unknown() and step is not statements[-1][1]:  # The last one also has the errors of the commit.
                    step["error"] = (reply.sqlstate, reply.message)
            is_acknowledged = len(reply.results) == len(statements) and (transaction["is_simple"] or transaction["mode"] == "explicit" or not reply.sqlstate)
            transaction.update(outcome="ok" if is_acknowledged else "unknown" if reply.is_unknown() else "failed", end=time.monotonic(), error=(reply.sqlstate, reply.message, interruption))
            for _ in range(2 * (transaction["mode"] == "explicit")):
                self.connection.read_reply()

    def run_block(self, transactions):
        """Runs the transactions in one DO block, which reports each result and each COMMIT in a notice."""
        body = ""
        for number, transaction in enumerate(transactions):
            for step_index, step in enumerate(transaction["steps"]):
                text = format_step(step)
                text = (f"result := NULL; {text}{' INTO result' if text.startswith('SELECT') or 'RETURNING' in text else ''}; GET DIAGNOSTICS total = ROW_COUNT; "
                        f"RAISE NOTICE 'step {number} {step_index} % %', total, result;")
                body += f"BEGIN {text} {'RAISE division_by_zero;' * (step['savepoint'] == 'rollback')} EXCEPTION WHEN division_by_zero THEN NULL; END;" if step.get("savepoint") else text
            body += f"COMMIT; RAISE NOTICE 'commit {number}';" * (transaction is not transactions[-1])
        self.connection.send_bytes(encode_query(f"DO $$ DECLARE result bigint; total bigint; BEGIN {body} END $$"))
        interruption = self.interrupt_request()
        reply = self.record_error(self.connection.read_reply(), interruption or "READ COMMITTED", transactions[0]["start"])
        for words in (notice.split() for notice in reply.notices if notice.startswith("step")):
            transactions[int(words[1])]["steps"][int(words[2])]["result"] = (int(words[3]), None if words[4] == "<NULL>" else int(words[4]))
        for number, transaction in enumerate(transactions):
            may_have_committed = reply.is_unknown() or transaction is not transactions[-1] and ("result" in transaction["steps"][-1] or reply.status is None)
            transaction.update(outcome="ok" if reply.results or f"commit {number}" in reply.notices else "unknown" if may_have_committed else "failed",
                               end=time.monotonic(), error=(reply.sqlstate, reply.message, interruption))

    def run_until_answered(self, text, context):
        for _ in range(2000):
            self.ensure_connection()
            reply = self.run_query(text, context)
            if not reply.is_unknown() and reply.sqlstate not in ("57P01", "57P03", "57014", "53100", "25006", "58030", "XX001") and (reply.sqlstate != "55P03" or context == "probe"):
                return reply
            self.connection.close()
            time.sleep(0.05)
        raise RuntimeError(f"{text} has no answer after 2000 attempts: {reply}")

    def decide_prepared(self, transaction):
        gid, probes = transaction["id"], {}
        transaction.update(prepare_outcome=transaction["outcome"], prepare_end=transaction["end"], probes=probes)
        if transaction["outcome"] == "failed":
            return
        is_commit = transaction["outcome"] == "ok" and self.random.random() < 0.75
        transaction.update(outcome="unknown", end=INFINITY)
        if transaction["prepare_outcome"] == "ok" and transaction["is_held"]:
            self.stop_event.wait(self.random.choice([0.05, 0.2, 0.5, self.options.hold_seconds]))
            probes["locked"] = (self.run_until_answered(f"BEGIN; SET LOCAL lock_timeout = 10; INSERT INTO operations VALUES ({gid})", "probe").sqlstate, "55P03")
            self.run_until_answered("ROLLBACK", "probe")
            self.query_status(transaction)
        decision, opposite = ("COMMIT", "ROLLBACK") if is_commit else ("ROLLBACK", "COMMIT")
        transaction["decision_start"] = time.monotonic()
        probes["decision"] = (self.run_until_answered(f"{decision} PREPARED '{gid}'", "decision").sqlstate, None)
        transaction.update(outcome="ok" if is_commit else "failed", end=time.monotonic())
        if self.random.random() < 0.5:
            probes["repeated"] = (self.run_until_answered(f"{decision} PREPARED '{gid}'", "decision").sqlstate, None)
            probes["opposite"] = (self.run_until_answered(f"{opposite} PREPARED '{gid}'", "probe").sqlstate, "55000")
            probes["reused"] = (self.run_until_answered(f"BEGIN; PREPARE TRANSACTION '{gid}'", "probe").sqlstate, "42710")

    def query_status(self, transaction):
        for step in transaction["steps"]:
            for _ in range(200 if transaction["outcome"] == "unknown" and not transaction["is_two_phase"] else 1) if step["kind"] == "transaction_id" and "result" in step else []:
                self.ensure_connection()
                connection = self.random.random() < 0.1 and self.connect_any_node() or self.connection
                start_time = time.monotonic()
                reply = self.run_query(f"SELECT pg_is_in_recovery(), pg_xact_status('{step['result'][1]}')", "status", connection)
                if connection is not self.connection:
                    connection.close()
                if reply.results:
                    is_replica, status = reply.get_rows()[0]
                    self.history["statuses"].append({"id": transaction["id"], "status": status, "is_primary": is_replica == "f", "start": start_time, "node": connection.node_index})
                    if status != "in progress":
                        break
                time.sleep(0.02)

    def finish_transaction(self, transaction, is_last):
        if transaction["is_two_phase"]:
            self.decide_prepared(transaction)
        elif is_last and transaction["outcome"] == "ok" and self.random.random() < 0.03 and (reply := self.query_session_commit_index()).results:
            transaction["commit_index"] = int(reply.get_value())
            if other := self.connect_any_node():
                other.socket.settimeout(0.5)
                reply = other.run_query(f"SELECT tallydb_wait_for_index({transaction['commit_index']}); SELECT count(*) FROM operations WHERE id = {transaction['id']}")
                transaction["is_visible_after_wait"] = None if reply.sqlstate else reply.get_value() == "1"
                other.close()
        if transaction["outcome"] == "unknown" or self.random.random() < 0.2:
            self.query_status(transaction)

    def end_open_transaction(self):
        if not self.connection.is_closed and (self.connection.run_query("ROLLBACK").status != "I" or self.connection.parameters["in_hot_standby"] == "on"):
            self.connection.close()

    def run_writer(self, is_large=False, is_held=False):
        self.ensure_connection()
        mode = self.random.choice(["interactive", "explicit"] + ["implicit", "block"] * (not is_held))
        transactions = [self.create_transaction(mode, is_large, is_held) for _ in range(1 if mode == "interactive" or is_large or is_held else self.random.choice([1, 1, 3]))]
        for transaction in transactions[:-1]:
            transaction["is_two_phase"] = False
        self.run_interactive(transactions[0]) if mode == "interactive" else self.run_block(transactions) if mode == "block" else self.run_batches(transactions)
        if transactions[-1]["outcome"] != "ok":
            self.end_open_transaction()
        for transaction in reversed(transactions):
            self.finish_transaction(transaction, transaction is transactions[-1])
        self.stop_event.wait(self.random.uniform(0, 2) * (self.options.large_interval_seconds if is_large else self.options.think_seconds))

    def run_promoted_writer(self):
        """Begins a transaction on a replica, and writes in it if that node becomes the primary."""
        self.connection = self.connect_any_node()
        if self.connection is None:
            return time.sleep(0.05)
        transaction = self.create_transaction("interactive")
        transaction["began_on_replica"] = self.connection.parameters["in_hot_standby"] == "on"
        reply = self.connection.run_query(f"BEGIN ISOLATION LEVEL {transaction['level']}; SELECT count(*) FROM slots")
        for _ in range(100):
            if reply.sqlstate or (reply := self.connection.run_query("SELECT pg_is_in_recovery()")).sqlstate or self.stop_event.is_set():
                break
            if reply.get_value() == "f":
                self.run_interactive(transaction, has_begun=True)
                self.end_open_transaction()
                self.finish_transaction(transaction, True)
                break
            time.sleep(0.05)
        self.connection.close()

    def run_reader(self, node_index, is_slow):
        if self.connection is None or self.connection.is_closed:
            try:
                self.connect_time, self.connection = time.monotonic(), Connection(get_host(node_index))
            except OSError:
                return time.sleep(0.02)
        candidates = [index for index, read in enumerate(SNAPSHOT_READS) if read[:2] != ("bulk", None) or self.random.random() < 0.3]
        read_indexes = self.random.sample(candidates, self.random.choice([1, 6]))
        snapshot = {"node": node_index, "start": time.monotonic(), "connect_time": self.connect_time, "was_primary": self.connection.parameters["in_hot_standby"] == "off",
                    "mode": self.random.choice(["transaction", "cursor"]) if is_slow else "statement"}
        header, values = "SELECT tallydb_applied_index()", []
        if snapshot["mode"] == "statement":
            reply = self.run_query(header + "".join(f", ({SNAPSHOT_READS[index][2]})" for index in read_indexes), "snapshot")
            values, snapshot["end"] = reply.get_rows()[0] if reply.results else [], time.monotonic()
        else:
            queries = [f"SELECT ({SNAPSHOT_READS[index][2]})" for index in read_indexes]
            queries = ([f"BEGIN ISOLATION LEVEL REPEATABLE READ; {header}", *queries] if snapshot["mode"] == "transaction"
                       else [f"BEGIN; DECLARE c CURSOR FOR {' UNION ALL '.join([header, *queries])}; FETCH c"] + ["FETCH c"] * len(queries))
            for query in queries:
                if (reply := self.run_query(query, f"snapshot {snapshot['mode']} on {'primary' if snapshot['was_primary'] else 'replica'}")).sqlstate:
                    break
                values.append(reply.get_value())
                snapshot.setdefault("end", time.monotonic())
                self.stop_event.wait(self.random.choice([0, 0.01] if snapshot["was_primary"] else [0, 0.1, 0.1, 3]))
            if self.connection.run_query("ROLLBACK").status != "I":
                self.connection.close()
        if values:
            snapshot.update(index=int(values[0]), reads=[(index, value and int(value)) for index, value in zip(read_indexes, values[1:])])
            self.history["snapshots"].append(snapshot)
        if not self.connection.is_closed and self.random.random() < (0.5 if is_slow else 0.02):
            start_time = time.monotonic()
            if not (reply := self.run_query("SELECT gid FROM pg_prepared_xacts", "listing")).sqlstate:
                self.history["listings"].append({"node": node_index, "start": start_time, "end": time.monotonic(), "gids": [int(row[0]) for row in reply.get_rows()]})
        time.sleep(0.02)

    def run_availability_probe(self, node_index):
        """Commits a row that no other client locks whenever node_index is the primary."""
        with contextlib.suppress(OSError), contextlib.closing(Connection(get_host(node_index))) as connection:
            while not self.stop_event.wait(0.03) and not connection.is_closed:
                if not connection.run_query(f"INSERT INTO heartbeats VALUES ({node_index}, 0) ON CONFLICT (id) DO UPDATE SET value = heartbeats.value + 1").sqlstate:
                    self.history["heartbeats"].append((time.monotonic(), node_index))
        time.sleep(0.03)

    def run_listener(self):
        self.ensure_connection()
        if not self.run_query("LISTEN events", "listen").sqlstate:
            session = {"start": time.monotonic(), "ids": [], "invisible_ids": []}
            self.history["listeners"].append(session)
            while not self.connection.is_closed and not self.stop_event.wait(0.005):
                ids, self.connection.notifications = list(map(int, self.connection.notifications)), []
                session["ids"] += ids
                reply = self.run_query(f"SELECT count(*) FROM operations WHERE id = {ids[-1] if ids else 0}", "listen")
                session["invisible_ids"] += ids[-1:] if reply.results and reply.get_value() == "0" else []
            session["ids"] += map(int, self.connection.notifications)
        self.connection.close()

    def run_ddl(self):
        statements = self.random.choice(DDL_STATEMENTS)
        for statement in statements:
            for _ in range(20 if len(statements) > 1 and statement is statements[-1] else 1):
                self.ensure_connection()
                start_time = time.monotonic()
                if "CONCURRENTLY" in statement or "pg_sleep" in statement or self.random.random() < 0.7:
                    reply = self.run_query(statement, "ddl")
                else:
                    reply = self.run_query(f"BEGIN; {statement}; PREPARE TRANSACTION '{(gid := next(self.ids))}'", "ddl")
                    self.end_open_transaction()
                    time.sleep(self.random.choice([0, 0.3]))
                    is_commit = not reply.sqlstate and (statement is statements[-1] and len(statements) > 1 or self.random.random() < 0.6)
                    if (decision := self.run_until_answered(f"{'COMMIT' if is_commit else 'ROLLBACK'} PREPARED '{gid}'", "decision")).sqlstate:
                        raise RuntimeError(f"the decision of {statement} failed: {decision}")
                self.history["ddl"].append({"statement": statement, "sqlstate": reply.sqlstate, "start": start_time, "end": time.monotonic()})
                if not reply.sqlstate:
                    break
                self.end_open_transaction()
        self.stop_event.wait(self.random.uniform(0, 2) * self.options.ddl_interval_seconds)


def run_client_process(tasks, options, stop_event, output_path):
    history = collections.defaultdict(list)

    def run_task(number, method_name, arguments):
        client = Client(number, options, stop_event, history)
        try:
            while not stop_event.is_set():
                getattr(client, method_name)(*arguments)
        except Exception:
            history["failures"].append(traceback.format_exc())
        if client.connection:
            client.connection.close()
    shared_event, stop_event = stop_event, threading.Event()
    threads = [threading.Thread(target=run_task, args=(number, *task), daemon=True) for number, task in tasks]
    for thread in threads:
        thread.start()
    shared_event.wait(options.seconds + 400)
    stop_event.set()
    deadline = time.monotonic() + 45
    for thread, task in zip(threads, tasks):
        thread.join(max(0, deadline - time.monotonic()))
        history["failures"] += [f"task={task} did not end in 45 s"] * thread.is_alive()
    output_path.write_bytes(pickle.dumps(dict(history)))


def parse_stream_line(text):
    line = json.loads(text)
    line["rows"] = [(row["table"], row["operation"], *(int(row["values"][name]) if name in row["values"] else None for name in ("id", "value", "tag")), row.get("row_id"))
                    for row in line["rows"] if row["table"] not in ("pg_catalog", "padding", "lock_padding", "heartbeats")]
    return line


def get_commit_digests(lines):
    """Returns (index, row count, digest of the rows) of each commit, with the rows of its chunks."""
    chunks, digests = collections.defaultdict(list), []
    for line in lines:
        if line["type"] == "chunk":
            chunks[line["large_write_id"]] += line["rows"]
        elif line["type"].startswith("commit"):
            rows = line["rows"] + chunks.pop(line.get("large_write_id"), [])
            digests.append((line["index"], len(rows), hashlib.md5(repr(rows).encode()).hexdigest()))
    return digests


def sample_streams(cluster, history, stop_event):
    """Repeatedly follows a random node with --from-now for three seconds."""
    while not stop_event.wait(0.2):
        node = random.choice(cluster.members)
        result = subprocess.run(["timeout", "3", EXECUTABLE, "log", "dump", "--follow", "--from-now", "--peer", node.peer_address, "--credentials", cluster.credentials], capture_output=True)
        history["stream_samples"].append({"node": node.index, "time": time.strftime("%T"), "error": result.stderr.decode(),
                                          "digests": get_commit_digests(map(parse_stream_line, result.stdout.split(b"\n")[:-1]))})


class StreamConsumer(threading.Thread):
    """Follows the change stream, and resumes it on a random node after each failure and every few seconds."""

    def __init__(self, cluster):
        super().__init__(daemon=True)
        self.cluster, self.lines, self.errors, self.is_stopped, self.has_final_marker = cluster, [], collections.Counter(), False, False

    def run(self):
        token, token_offset = None, 0
        while not self.is_stopped:
            del self.lines[token_offset:]
            self.process = subprocess.Popen([EXECUTABLE, "log", "dump", "--follow", "--peer", random.choice(self.cluster.members).peer_address, "--credentials",
                                             self.cluster.credentials, "--timeout", "1", *([f"--resume={token}"] if token else [])], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
            deadline = time.monotonic() + random.uniform(2, 10)
            for text in self.process.stdout:
                if not text.endswith(b"\n") or time.monotonic() > deadline or self.is_stopped:
                    break
                line = parse_stream_line(text)
                if "resume_token" in line:
                    token, token_offset = line.pop("resume_token"), len(self.lines)
                self.lines.append(line)
                if ("operations", "put", -1, None, None, None) in line["rows"]:
                    self.has_final_marker = self.is_stopped = True
                    break
            self.process.kill()
            self.errors[re.sub(r"\d+", "N", self.process.communicate()[1].decode().strip())[:160]] += 1
            time.sleep(0.02)


class FaultInjector:
    ORDINARY = ["kill", "terminate", "pause", "isolate", "drop_input", "drop_output", "split", "random_links", "packet_loss", "reset_connections", "switchover", "switchover",
                "power_cut", "power_cut_all", "power_cut_two", "restart_loop", "disk_error", "disk_hang", "disk_delay", "low_space", "long_outage", "delayed_failover"]
    DISK_LOSSES = ["erase", "old_disk", "damage_stopped", "damage_running", "replace"]

    def __init__(self, cluster, history, seed, fault_seconds=0):
        self.cluster, self.history, self.random, self.fault_seconds = cluster, history, random.Random(seed), fault_seconds

    def sleep_randomly(self, maximum_seconds=3):
        time.sleep(maximum_seconds >= 3 and self.fault_seconds or self.random.choice([0.1, 0.25, 0.5, 1]) * maximum_seconds)

    def damage_file(self, node):
        paths = [path for path in node.directory.glob(self.random.choice(["log/*.log", "engine/*.sst", "engine/*.sst", "raft_state", "engine/MANIFEST*", "engine/*.log", "log/manifest", "durable_point"]))]
        with contextlib.suppress(OSError, IndexError, ValueError), open(path := self.random.choice(paths), "r+b") as file:
            offset = self.random.randrange(len(content := file.read().rstrip(b"\0")))
            os.pwrite(file.fileno(), bytes([content[offset] ^ 0x55]), offset)
            os.fsync(file.fileno())
            return f"{path.relative_to(node.directory)} offset={offset} of {len(content)}"

    def inject_fault(self, name, node, fault):
        cluster, generator = self.cluster, self.random
        others = generator.sample([other for other in cluster.members if other is not node], cluster.voter_count - 1)
        if name in ("kill", "terminate", "long_outage", "erase", "damage_stopped"):
            with node.lock:
                node.stop_server(generator.choice([signal.SIGTERM, signal.SIGINT]) if name == "terminate" else signal.SIGKILL)
                if name == "erase" and node in cluster.members:  # Avoids the defect of erased_replacement_stays_non_voter.py.
                    (node.directory / "tallydb.toml").write_text((node.directory / "tallydb.toml").read_text().replace("is_voter = false", ""))
                fault["detail"] = node.erase_data() if name == "erase" else self.damage_file(node) if name == "damage_stopped" else None
                time.sleep(12 if name == "long_outage" else generator.choice([0, 0, 0.5, 2]))
                self.start_member(node)
        elif name.startswith("power_cut") or name in ("restart_loop", "ignored_syncs"):
            nodes = sorted([node, *others[:{"power_cut_two": 1, "power_cut_all": len(others), "ignored_syncs": len(others)}.get(name, 0)]], key=lambda other: other.index)
            with contextlib.ExitStack() as stack:
                for other in nodes:
                    stack.enter_context(other.lock)
                    if name == "ignored_syncs":
                        other.send_disk_command("add_rule", action="ignore", operations=["sync"], pattern="*.log")
                        time.sleep(0.1)
                for _ in range(4 if name == "restart_loop" else 1):
                    for other in nodes:
                        other.send_signal(signal.SIGSTOP)
                    for other in nodes:
                        other.cut_power(None if name == "ignored_syncs" else generator.choice([None, generator.getrandbits(30)]))
                    for other in nodes:
                        self.start_member(other)
                    self.sleep_randomly(1)
        elif name == "pause":
            with node.lock:
                node.send_signal(signal.SIGSTOP)
                self.sleep_randomly()
                node.send_signal(signal.SIGCONT)
        elif name in ("isolate", "drop_input", "drop_output", "split", "random_links", "packet_loss", "reset_connections", "delayed_failover"):
            for round_index in range({"random_links": 4, "delayed_failover": 2}.get(name, 1)):
                def is_dropped(source, target):
                    is_split = (source in (node, others[0])) != (target in (node, others[0]))
                    return {"drop_input": target is node, "drop_output": source is node, "split": is_split, "random_links": generator.random() < 0.25,
                            "delayed_failover": node in (source, target) if round_index else is_split}.get(name, node in (source, target))
                action = {"packet_loss": "numgen random mod 100 < 15 drop", "reset_connections": "ip protocol tcp numgen random mod 100 < 3 reject with tcp reset"}.get(name, "drop")
                for target in [*others, node]:
                    target.set_input_rules([f"ip saddr {get_host(source.index)} {action}" for source in cluster.members if source is not target and is_dropped(source, target)])
                self.sleep_randomly(1.5 if name in ("random_links", "delayed_failover") else 3)
            for target in cluster.nodes:
                target.set_input_rules([])
        elif name == "switchover":
            for _ in range(generator.choice([1, 3])):
                fault["detail"] = generator.choice(cluster.members).run_command("promote", timeout_seconds=5).stderr.strip()
        elif name in ("disk_error", "disk_hang", "disk_delay"):
            rule = {"action": {"disk_error": "fail", "disk_hang": generator.choice(["hang", "hang_after"]), "disk_delay": "delay"}[name], "delay_ms": generator.choice([20, 300]),
                    "operations": generator.choice([["sync"], ["write"], ["write", "sync"], ["read"], ["create", "rename", "remove", "sync_directory"]]),
                    "pattern": generator.choice(["*", "*/log/*", "*/engine/*"]), "error_number": generator.choice([5, 28]), "fault_count": generator.choice([1, 10**9, 10**9])}
            with node.lock:
                fault["detail"] = rule
                node.send_disk_command("add_rule", **rule)
                self.sleep_randomly(7 if name == "disk_hang" else 3)
                if generator.random() < 0.3:
                    node.cut_power(generator.getrandbits(30))
                node.send_disk_command("clear_rules", fails_held_requests=generator.random() < 0.3)
                self.start_member(node)
        elif name == "low_space":
            nodes = generator.choice([[node], list(cluster.members)])
            for size_bytes in (10 << 20, 100 << 30):
                for other in nodes:
                    with other.lock:
                        other.send_disk_command("set_free_size", size_bytes=size_bytes)
                time.sleep(1.5)
        elif name == "old_disk":
            with node.lock:
                node.send_signal(signal.SIGSTOP)
                time.sleep(0.1)
                shutil.copytree(node.directory, cluster.root / "old_disk")
                node.send_signal(signal.SIGCONT)
            self.sleep_randomly(6)
            if wait_until(cluster.is_healthy, 30):
                with node.lock:
                    node.stop_server()
                    node.erase_data()
                    shutil.copytree(cluster.root / "old_disk", node.directory, dirs_exist_ok=True)
                    node.sync_files()
                    node.start_server()
            shutil.rmtree(cluster.root / "old_disk")
        elif name == "damage_running":
            with node.lock:
                fault["detail"] = self.damage_file(node)
            time.sleep(4)
        elif name == "replace":
            spare = next(other for other in cluster.nodes if other not in cluster.members)
            with spare.lock:
                cluster.join_node(spare, "--non-voter")
            for _ in range(20):
                if cluster.get_primary() is node:
                    generator.choice(others).run_command("promote")
                result = spare.run_command("member", "replace", "--member", node.peer_address, timeout_seconds=20)
                fault.setdefault("detail", []).append(result.stderr.strip())
                if result.returncode == 0:
                    break
                time.sleep(0.5)
            with node.lock:
                cluster.members = [*others, spare]
                time.sleep(0.5)
                node.stop_server()
                shutil.rmtree(node.directory)
        elif name == "upgrade":
            node = generator.choice([other for other in cluster.members if other.executable == cluster.old_executable] or [node])
            with node.lock:
                fault["detail"] = node.index
                node.stop_server(generator.choice([signal.SIGTERM, signal.SIGKILL]))
                for other in [node, *(set(cluster.nodes) - set(cluster.members))]:
                    other.executable = str(EXECUTABLE)
                node.start_server()
        elif name == "finalize":
            if not wait_until(lambda: cluster.get_primary().run_command("upgrade", "finalize").returncode == 0, 60):
                raise RuntimeError("`upgrade finalize` has not succeeded in 60 s")
        else:
            raise ValueError(f"unknown fault name={name}")

    def start_member(self, node):
        if node.process is None and node in self.cluster.members:
            node.start_server()

    def has_recovered(self):
        for node in self.cluster.members:
            if node.lock.acquire(blocking=False):
                if node.process and node.process.poll() is not None:
                    node.stop_server()
                    node.start_server()
                node.lock.release()
        return self.cluster.is_healthy(requires_tolerance=not self.cluster.old_executable)

    def run_faults(self, names, deadline, waits_for_recovery):
        steps = ["upgrade"] * self.cluster.voter_count + ["finalize"] if self.cluster.old_executable and waits_for_recovery else []
        step_interval_seconds = (deadline - time.monotonic()) / (len(steps) + 1)
        try:
            while (steps or time.monotonic() < deadline) and not self.history["failures"]:
                time.sleep(self.random.uniform(0.5, 2.5) * (1 if waits_for_recovery else 3))
                is_step_due = steps and time.monotonic() >= deadline - len(steps) * step_interval_seconds
                if not names and not is_step_due:
                    continue
                name = steps.pop(0) if is_step_due else self.random.choice(names)
                primary = self.cluster.get_primary(2)
                node = self.random.random() < 0.6 and primary or self.random.choice(self.cluster.members)
                fault = {"name": name, "node": node.index, "is_primary": node is primary, "start": time.monotonic(), "end": INFINITY, "time": time.strftime("%T")}
                self.history["faults"].append(fault)
                self.inject_fault(name, node, fault)
                fault["injection_end"] = time.monotonic()
                if waits_for_recovery and not wait_until(self.has_recovered, 75):
                    self.history["failures"].append(f"no recovery in 75 s after {fault}:\n" + "".join(node.run_command("status").stdout for node in self.cluster.members[:2]))
                fault["end"] = time.monotonic() + (0 if waits_for_recovery else 3)
        except Exception:
            self.history["failures"].append(traceback.format_exc())


class Model:
    """The committed rows, and every version of each with its position in the commit order."""

    def __init__(self, variants):
        self.has_cascades = "no_action" not in variants
        self.rows = copy.deepcopy(INITIAL_ROWS)
        self.versions = collections.defaultdict(lambda: [(-1, None)], {(table, key): [(-1, row)] for table, rows in self.rows.items() for key, row in rows.items()})
        self.digests = {table: [(-1, sum(itertools.starmap(get_row_digest, rows.items())))] for table, rows in self.rows.items()}
        self.removals = collections.defaultdict(list)

    def get_versions(self, table, key, first_position, last_position):
        versions = self.digests[table] if key is None else self.versions[table, key]
        begin, end = (bisect.bisect_right(versions, position, key=lambda version: version[0]) for position in (first_position, last_position))
        return [row for _, row in versions[begin - 1:max(begin, end)]]

    def execute_steps(self, transaction, skipped_steps):
        """Returns the transaction's writes, the keys that it removed, and the results that contradict the model."""
        writes, removed_keys, differences = {}, [], []

        def get_row(table, key):
            return writes[table, key] if (table, key) in writes else self.rows[table].get(key)

        def get_rows(table):
            return {key: row for key in {*self.rows[table], *(key for name, key in writes if name == table)} if (row := get_row(table, key))}
        for step_index, step in enumerate(transaction["steps"]):
            kind, table, key, operand, other, result = map(step.get, ("kind", "table", "key", "operand", "other", "result"))
            if not table or kind == "read" or step.get("savepoint") == "rollback" or step_index in skipped_steps or result and result[0] == 0 and kind in SKIPPABLE_KINDS:
                continue
            if kind == "advance_by_tag":
                key = next((key for key, row in get_rows(table).items() if row[1] == other), None)
            row, expected_value = get_row(table, key), None
            old_parts = get_rows("parts") if table == "parts" and kind != "truncate" else None
            if kind == "truncate":
                writes.update({(table, key): None for key in range(key * 10, key * 10 + 10)})
            elif kind in ("sum_by_key", "sum_by_tag", "first_after"):
                values = [row[0] for slot, row in sorted(get_rows(table).items()) if {"sum_by_key": key <= slot <= key + 3, "sum_by_tag": row[1] == other, "first_after": slot >= key}[kind]]
                expected_value = sum(values[:1] if kind == "first_after" else values)
            elif kind == "advance_range":
                differences += [(step, "row count")] * bool(result and result[0] != other - key + 1)
                for key in range(key, other + 1):
                    row = get_row(table, key)
                    writes[table, key] = ((row[0] * 31 + operand) % MODULUS, row[1])
            elif kind in ("insert", "insert_or_skip") or kind in ("upsert", "merge") and row is None:
                differences += [(step, "duplicate key")] * bool(row)
                writes[table, key], expected_value = (operand, other), operand
            elif row is None:
                differences.append((step, "missing row"))
            elif kind.startswith("advance") or kind in ("upsert", "merge"):
                writes[table, key] = (expected_value := (row[0] * 31 + operand) % MODULUS, row[1])
            elif kind.startswith("credit"):
                writes[table, key] = (expected_value := row[0] + other, operand)
            elif kind.startswith("debit"):
                differences += [(step, "overdraft")] * (row[0] < other)
                writes[table, key] = (row[0] - other, row[1])
            else:
                expected_value = row[0]
                if kind == "set_tag":
                    writes[table, key] = (row[0], other)
                elif kind in ("delete", "move"):
                    writes[table, key] = None
                    removed_keys.append((table, key))
                    if kind == "move":
                        differences += [(step, "duplicate key")] * bool(get_row(table, other))
                        writes[table, other] = row
                    for child_key, child in get_rows("children").items() if table == "items" and self.has_cascades else []:
                        if child[1] == key and (kind, other) != ("move", key):
                            writes["children", child_key] = (child[0], other) if kind == "move" else None
            for sign, parts in ((-1, old_parts), (1, get_rows("parts"))) if old_parts is not None else ():
                for key, row in parts.items():
                    total = get_row("totals", key % 2)
                    writes["totals", key % 2] = (total[0] + sign * row[0], total[1] + sign)
            if result and result[1] is not None and result[1] != expected_value:
                differences.append((step, f"expected value {expected_value}"))
        if any(table in ("items", "children") for table, _ in writes):
            items = get_rows("items")
            differences += [("unique index", "duplicate tag")] * (len({row[1] for row in items.values()}) != len(items))
            differences += [("foreign key", key) for key, row in get_rows("children").items() if row[1] not in items and (("children", key) in writes or ("items", row[1]) in writes)]
        return writes, removed_keys, differences

    def apply_writes(self, writes, position):
        changes = collections.Counter()
        for (table, key), row in writes.items():
            changes[table] += get_row_digest(key, row) - get_row_digest(key, self.rows[table].pop(key, None))
            self.versions[table, key].append((position, row))
            if row:
                self.rows[table][key] = row
        for table, change in changes.items():
            self.digests[table].append((position, self.digests[table][-1][1] + change))

    def get_changes(self, writes):
        return {key: row for key, row in writes.items() if self.rows[key[0]].get(key[1]) != row}


def check_history(history):
    """Returns (violations by name, counts of the checked items)."""
    violations, counts, model = collections.defaultdict(list), collections.Counter(), Model(history["variants"])
    transactions = {transaction["id"]: transaction for transaction in history["transactions"]}
    positions, log_indexes, chunks, gid_lines, last_index = {}, [], collections.defaultdict(list), collections.defaultdict(list), 0

    keyless_rows = collections.defaultdict(dict)

    def require(name, condition, *details):
        counts[name] += 1
        if not condition:
            violations[name].append(details)

    def get_position(log_index):
        return bisect.bisect_right(log_indexes, log_index) - 1

    for line in history["stream"]:
        require("stream_order", line["index"] >= last_index, line)
        last_index = line["index"]
        if line["type"] == "chunk":
            chunks[line["large_write_id"]] += line["rows"]
        elif line["gid"]:
            gid_lines[int(line["gid"])].append(line["type"])
        if not line["type"].startswith("commit"):
            continue
        position, images, ids = len(log_indexes), {}, []
        log_indexes.append(line["index"])
        keyless_tables = set()
        for name, operation, key, value, tag, row_id in sorted(line["rows"], key=lambda row: row[1] != "drop") + chunks.pop(line.get("large_write_id"), []):
            table, _, partition = name.partition("_")
            if table == "operations":
                ids += [key] * (key > 0)
            elif table not in model.rows:
                counts[f"stream rows of {re.sub('[0-9]+', 'N', name)}"] += 1
            elif operation == "drop":
                keyless_rows[table].clear()
                images.update({(table, key): None for key in model.rows[table] if not partition.isdigit() or key // 10 == int(partition)})  # A rewrite drops all hash partitions in one commit.
            elif row_id is not None:
                keyless_tables.add(table)
                keyless_rows[table].update({row_id: (key, (value, tag))}) if operation == "put" else keyless_rows[table].pop(row_id, None)
            else:
                images[table, key] = (value, tag) if operation == "put" else None
        for table in keyless_tables:
            rows = dict(keyless_rows[table].values())
            require("duplicate_unique_key", len(rows) == len(keyless_rows[table]), table, line["index"])
            images.update({(table, key): rows.get(key) for key, _ in rows.items() ^ model.rows[table].items()} | {(table, key): rows.get(key) for name, key in images if name == table})
        changes = model.get_changes(images)
        if not ids:
            require("change_without_transaction", not changes, line["index"], list(changes.items())[:5])
            model.apply_writes(changes, position)
            continue
        transaction = transactions[ids[0]]
        require("duplicate_commit", len(ids) == 1 and ids[0] not in positions, transaction)
        positions.setdefault(ids[0], position)  # A duplicate must not hide the violations at the first position.
        unknown_steps = [index for index, step in enumerate(transaction["steps"]) if "result" not in step and step["kind"] in SKIPPABLE_KINDS]
        for skipped_steps in (subset for size in range(len(unknown_steps) + 1) for subset in itertools.combinations(unknown_steps, size)):
            writes, removed_keys, differences = model.execute_steps(transaction, skipped_steps)
            if (expected_changes := model.get_changes(writes)) == changes and not differences:
                break
        require("wrong_result", not differences, line["index"], differences, transaction)
        require("wrong_row_images", expected_changes == changes, line["index"], [(key, expected_changes.get(key, "unchanged"), changes.get(key, "unchanged"))
                for key in ({*changes, *expected_changes} if expected_changes != changes else []) if expected_changes.get(key, 0) != changes.get(key, 0)][:5], transaction)
        if transaction["level"] != "READ COMMITTED" and "result" in transaction["steps"][0]:
            snapshot_position = get_position(transaction["steps"][0]["result"][1])
            require("write_after_concurrent_update", not (keys := [key for key in changes if len(versions := model.get_versions(*key, snapshot_position, position)) > 1 and versions[-1]]), keys, transaction)
        if "commit_index" in transaction:
            require("last_commit_index", transaction["commit_index"] == line["index"] and transaction.get("is_visible_after_wait") is not False, line["index"], transaction)
        for key in removed_keys:
            model.removals[key].append(position)
        model.apply_writes(changes, position)

    # A request sees at least the commits acknowledged before its start, and none that follows a transaction which began after its end.
    acknowledgements = sorted((transactions[key]["end"], position) for key, position in positions.items() if transactions[key]["outcome"] == "ok")
    lower_bounds = [-1, *itertools.accumulate((position for _, position in acknowledgements), max)]
    beginnings = sorted((transactions[key]["start"], position) for key, position in positions.items())
    upper_bounds = [*reversed([*itertools.accumulate((position - 1 for _, position in reversed(beginnings)), min)]), len(log_indexes)]

    def get_lower_bound(start_time):
        return lower_bounds[bisect.bisect_left(acknowledgements, (start_time,))]

    sequence_values, transaction_ids = collections.defaultdict(list), collections.defaultdict(list)
    for transaction in transactions.values():
        counts[f"outcome {transaction['outcome']}"] += 1
        if transaction["outcome"] != "unknown":
            require("lost_commit" if transaction["outcome"] == "ok" else "failed_but_committed", (transaction["id"] in positions) == (transaction["outcome"] == "ok"), transaction)
        if transaction["id"] in positions:
            require("commit_order", positions[transaction["id"]] > get_lower_bound(transaction["start"]), transaction)
        if "prepare_outcome" in transaction:
            decision = "commit_prepared" if transaction["outcome"] == "ok" else "rollback_prepared"
            expected_lines = {"ok": [["prepare", decision]], "failed": [[]], "unknown": [["prepare", decision], [decision]]}[transaction["prepare_outcome"]]
            require("prepare_in_log", gid_lines[transaction["id"]] in expected_lines, gid_lines[transaction["id"]], transaction)
            for name, (actual, expected) in transaction["probes"].items():
                require(f"prepare_{name}", actual == expected, transaction)
        written_tables, snapshot_position = set(), None
        for step in transaction["steps"]:
            kind, table, key, result, (sqlstate, message) = step["kind"], step.get("table"), step.get("key"), step.get("result"), step.get("error", (None, None))
            if result and kind in ("nextval", "nextval_returning", "transaction_id"):
                (transaction_ids if kind == "transaction_id" else sequence_values)[result[1]].append(transaction)
            first_position = get_lower_bound(step.get("start", transaction["start"]))
            last_position = upper_bounds[bisect.bisect_left(beginnings, (step.get("end", transaction["end"]),))]
            if result and kind == "snapshot_index":
                snapshot_position = get_position(result[1])
                require("stale_primary_read", snapshot_position >= get_lower_bound(transaction["start"]) or "began_on_replica" in transaction, transaction)
            if table and table not in written_tables and (result or sqlstate) and kind not in ("truncate", "advance_by_tag", "advance_range"):
                if snapshot_position is not None:
                    first_position, last_position = snapshot_position, snapshot_position if kind == "read" else last_position
                rows = model.get_versions(table, key, first_position, last_position)
                if result and result[0] and kind in ("read", "lock", "share"):
                    require("read_of_uncommitted_or_stale_value", any(row and row[0] == result[1] for row in rows), step, rows[:5], transaction)
                elif result and result[0] and (kind == "advance_function" or kind == "advance_returning" and transaction["mode"] == "block"):
                    require("routine_result_of_lost_value", any(row and row[0] == (result[1] - step["operand"]) * INVERSE_OF_31 % MODULUS for row in rows), step, transaction)
                elif kind.startswith("debit") and (sqlstate == "23514" or result and result[0] == 0):
                    require("wrong_decline", any(row[0] < step["other"] for row in rows), step, rows[:9], transaction)
                elif result and result[0] == 0 and kind != "insert_or_skip":
                    removals = model.removals[table, key]
                    require("existing_row_skipped", kind != "merge" and (None in rows or bisect.bisect_right(removals, last_position) > bisect.bisect_right(removals, first_position)), step, rows[:5], transaction)
                elif sqlstate == "23505" and ("pkey" in message or "_id_key" in message) or result and result[0] == 0:
                    require("false_duplicate", kind not in ("upsert", "set_tag") and any(model.get_versions(table, step["other"], first_position, last_position) if kind == "move" else rows), step, transaction)
                elif sqlstate == "23503" and table == "items":
                    require("false_remaining_child", "children" in written_tables or any(
                        row and row[1] == key for child in range(40) for row in model.get_versions("children", child, first_position, last_position)), step, transaction)
                elif sqlstate == "23503" and "items" not in written_tables:
                    removals = model.removals["items", step["other"]]
                    require("false_missing_parent", table == "children" and (None in model.get_versions("items", step["other"], first_position, last_position)
                            or bisect.bisect_right(removals, last_position) > bisect.bisect_right(removals, first_position)), step, transaction)
            if table and kind not in ("read", "lock", "share") and step.get("savepoint") != "rollback":
                written_tables |= {table, "children"} if table == "items" else {table}
    for name, owners in (("repeated_sequence_value", sequence_values), ("repeated_transaction_id", transaction_ids)):
        for value, users in owners.items():
            require(name, len(users) == 1, value, users)
    for status in history["statuses"]:
        transaction = transactions[status["id"]]
        is_acknowledged = transaction["outcome"] == "ok" and transaction["end"] < status["start"]
        require("transaction_status", {"committed": status["id"] in positions, "aborted": status["id"] not in positions, None: False,
                                       "in progress": not (status["is_primary"] and is_acknowledged)}[status["status"]], status, transaction)
    events = sorted((snapshot[field], field == "end", number) for number, snapshot in enumerate(history["snapshots"]) for field in ("start", "end"))
    node_indexes = collections.Counter()
    for _, is_end, number in events:
        snapshot = history["snapshots"][number]
        if is_end:
            node_indexes[snapshot["node"]] = max(node_indexes[snapshot["node"]], snapshot["index"])
            continue
        position = get_position(snapshot["index"])
        require("applied_index_decreased", snapshot["index"] >= node_indexes[snapshot["node"]], node_indexes[snapshot["node"]], snapshot)
        for read_index, value in snapshot["reads"]:
            table, key, query = SNAPSHOT_READS[read_index]
            expected = model.get_versions(table, key, position, position)[0]
            require("snapshot_is_not_a_prefix", value == (expected if key is None else expected and expected[0]), query.replace(DIGEST, "digest"), value, expected, snapshot)
        if snapshot["was_primary"]:
            require("stale_primary_read", position >= get_lower_bound(snapshot["start"]), snapshot)
        start_time = max((time for time, node in history["starts"] if node == snapshot["node"] and time < snapshot["connect_time"]), default=0)
        require("read_before_catch_up", position >= get_lower_bound(start_time), log_indexes[get_lower_bound(start_time)], snapshot)
    prepares = [transaction for transaction in transactions.values() if transaction.get("prepare_outcome") == "ok" and transaction["is_held"]]
    for listing in history["listings"]:
        missing = [other["id"] for other in prepares if other["prepare_end"] < listing["start"] and listing["end"] < other.get("decision_start", 0) and other["id"] not in listing["gids"]]
        decided = [gid for gid in listing["gids"] if gid in transactions and transactions[gid]["end"] < listing["start"]]
        require("prepare_listing", not missing and not decided, missing, decided, listing)
    notifiers = sorted((position, key) for key, position in positions.items() if any(step["kind"] == "notify" for step in transactions[key]["steps"]))
    for session in history["listeners"]:
        counts["notifications"] += len(session["ids"])
        received = [positions.get(key, -1) for key in session["ids"]]
        expected = [position for position, key in notifiers if received and position <= received[-1] and (position >= received[0] or transactions[key]["start"] > session["start"])]
        missing = sorted(set(expected) - set(received))
        require("notification_delivery", not missing and -1 not in received and len(set(received)) == len(received) and not session["invisible_ids"], missing[:3], session["invisible_ids"][:3])
        inversions = [(log_indexes[first], log_indexes[second]) for first, second in itertools.pairwise(received) if first > second]
        require("notification_order_in_entry" if all(first == second for first, second in inversions) else "notification_order", not inversions, inversions[:4])
    digests = get_commit_digests(history["stream"])
    for sample in (sample for sample in history["stream_samples"] if sample["digests"]):
        offset = bisect.bisect_left(digests, sample["digests"][0][:1])
        differences = [pair for pair in zip(sample["digests"], digests[offset:offset + len(sample["digests"])]) if pair[0] != pair[1]]
        require("stream_from_now", not differences, sample["node"], sample["time"], differences[:3])
    for node_index, ids in history["final_ids"]:
        require("table_differs_from_log", set(ids) == set(positions), node_index, list(set(ids) ^ set(positions))[:5])
    return dict(violations), counts


def check_planted_anomalies(history, known_violations):
    """Returns the names of the planted anomalies that the checker misses. All are planted in one copy, in different records."""
    changed = pickle.loads(pickle.dumps(history))
    unused = [transaction for transaction in changed["transactions"] if transaction["level"] == "READ COMMITTED" and "began_on_replica" not in transaction]

    def take_step(kind, outcome="ok", table=None):
        for transaction in unused:
            step = next((step for step in transaction["steps"] if step["kind"] == kind or step.get("table")), {})
            if transaction["outcome"] == outcome and step.get("kind") == kind and step.get("table") == table and step.get("result", [0])[0] and not step.get("savepoint"):
                unused.remove(transaction)
                return transaction, step
        raise LookupError(kind)

    def change_image():
        line = next(line for line in reversed(changed["stream"]) if line["type"] == "commit" and {"wallets", "operations"} <= {row[0] for row in line["rows"]})
        line["rows"] = [(*row[:3], row[3] + 1, *row[4:]) if row[0] == "wallets" else row for row in line["rows"]]

    def remove_rollback():
        # The stream also has the rollbacks of run_ddl, which records no transaction.
        gids = {transaction["id"] for transaction in changed["transactions"] if "prepare_outcome" in transaction}
        changed["stream"].remove(next(line for line in changed["stream"] if line["type"] == "rollback_prepared" and int(line["gid"]) in gids))

    def get_last_snapshot(was_primary):
        return max((snapshot for snapshot in changed["snapshots"] if snapshot["was_primary"] == was_primary), key=lambda snapshot: snapshot["start"])
    anomalies = {
        "lost_commit": lambda: take_step("marker", "failed")[0].update(outcome="ok"),
        "failed_but_committed": lambda: take_step("marker")[0].update(outcome="failed"),
        "commit_order": lambda: take_step("marker")[0].update(start=get_last_snapshot(True)["start"]),
        "wrong_row_images": change_image,
        "duplicate_commit": lambda: changed["stream"].append({**changed["stream"][-1], "rows": [("operations", "put", take_step("marker")[0]["id"], None, None, None)]}),
        "wrong_result": lambda: take_step("advance_returning", "ok", "chains")[1].update(result=(1, 12345)),
        "read_of_uncommitted_or_stale_value": lambda: take_step("lock", "failed", "chains")[1].update(result=(1, 12345)),
        "routine_result_of_lost_value": lambda: take_step("advance_function", "failed", "chains")[1].update(result=(1, 12345)),
        "existing_row_skipped": lambda: take_step("advance", "failed", "chains")[1].update(result=(0, None)),
        "wrong_decline": lambda: take_step("debit", "ok", "wallets")[1].update(result=(0, None), other=0),
        "repeated_sequence_value": lambda: take_step("nextval")[1].update(result=take_step("nextval")[1]["result"]),
        "repeated_transaction_id": lambda: take_step("transaction_id")[1].update(result=take_step("transaction_id")[1]["result"]),
        "transaction_status": lambda: next(status for status in changed["statuses"] if status["status"] == "committed").update(status="aborted"),
        "last_commit_index": lambda: take_step("marker")[0].update(commit_index=1),
        "snapshot_is_not_a_prefix": lambda: changed["snapshots"][0].update(reads=[(0, 1)]),
        "stale_primary_read": lambda: get_last_snapshot(True).update(index=1),
        "applied_index_decreased": lambda: get_last_snapshot(False).update(index=1),
        "read_before_catch_up": lambda: (get_last_snapshot(False).update(connect_time=INFINITY), changed["starts"].append((get_last_snapshot(False)["start"], get_last_snapshot(False)["node"]))),
        "prepare_listing": lambda: changed["listings"].append({"start": INFINITY, "end": INFINITY, "gids": [take_step("marker")[0]["id"]]}),
        "prepare_in_log": remove_rollback,
        "prepare_locked": lambda: next(other for other in changed["transactions"] if "locked" in other.get("probes", ()))["probes"].update(locked=(None, "55P03")),
        "notification_delivery": lambda: next(session for session in changed["listeners"] if len(session["ids"]) > 9)["ids"].pop(1),
        "notification_order": lambda: (ids := next(session for session in changed["listeners"] if len(session["ids"]) > 20)["ids"]).insert(1, ids.pop(15)),
        "stream_from_now": lambda: next(sample for sample in changed["stream_samples"] if len(sample["digests"]) > 50)["digests"].pop(1),
        "table_differs_from_log": lambda: changed["final_ids"][0][1].pop(),
    }
    planted_names = []
    for name, plant_anomaly in anomalies.items():
        with contextlib.suppress(LookupError, StopIteration):
            plant_anomaly()
            planted_names.append(name)
    violations, _ = check_history(changed)
    missed_names = [name for name in planted_names if len(violations.get(name, [])) <= len(known_violations.get(name, []))]
    print(f"planted {len(planted_names)} of {len(anomalies)} anomalies; missed: {missed_names}")
    return missed_names


def record_history(options):
    history = collections.defaultdict(list)
    settings = dict(setting.split("=", 1) for setting in [
        "memory_budget_mb=128", "sql_thread_count=3", "log_segment_size_mb=2", "log_retention_seconds=9", "engine_sync_interval_ms=3000", "minimum_free_space_mb=32",
        "lock_timeout=1s", "scrub_interval_seconds=2", "scrub_rate_mb_per_second=30", *options.set])
    with open_cluster([f"{key}={value}" for key, value in settings.items()], not options.plain_disks, voter_count=options.voters,
                      old_executable=os.environ["TALLYDB_0_3_0"] if options.upgrade else None) as cluster:
        print("directory", cluster.root, flush=True)
        connect_primary().require_query(format_schema(options.variants))
        wait_until(lambda: cluster.is_healthy(requires_tolerance=not options.upgrade))
        tasks = ([("run_writer", ())] * options.writers + [("run_writer", (True,)), ("run_writer", (False, True)), ("run_writer", (True, True))]
                 + [("run_promoted_writer", ())] * 2 + [("run_listener", ())] + [("run_ddl", ())] * (not options.no_ddl)
                 + [("run_reader", (index, is_slow)) for index in list_node_indexes() for is_slow in (False, True)] + [("run_availability_probe", (index,)) for index in list_node_indexes()])
        stop_event, paths = multiprocessing.Event(), [cluster.root / f"clients{index}.pickle" for index in range(3)]
        processes = [multiprocessing.Process(target=run_client_process, args=(list(enumerate(tasks, 1))[index::3], options, stop_event, path), daemon=True) for index, path in enumerate(paths)]
        for process in processes:
            process.start()
        consumer = StreamConsumer(cluster)
        consumer.start()
        sampler = threading.Thread(target=sample_streams, args=(cluster, history, stop_event), daemon=True)
        sampler.start()
        try:
            names = {"all": FaultInjector.ORDINARY + FaultInjector.DISK_LOSSES, "ordinary": FaultInjector.ORDINARY, "none": []}.get(options.faults, options.faults.split(","))
            deadline = time.monotonic() + options.seconds
            threads = [threading.Thread(target=FaultInjector(cluster, history, f"{options.seed}/{index}", options.fault_seconds).run_faults, daemon=True,
                                        args=(options.concurrent_faults.split(",") if index else names, deadline, index == 0)) for index in range(options.fault_threads)]
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()
            wait_until(FaultInjector(cluster, history, 0).has_recovered, 30)
            stop_event.set()
            sampler.join()
            for process, path in zip(processes, paths):
                process.join(90)
                for key, records in pickle.loads(path.read_bytes()).items():
                    history[key] += records
                path.unlink()
            connection = connect_primary()
            connection.require_query("INSERT INTO operations VALUES (-1)")
            last_index = connection.require_query("SELECT tallydb_last_commit_index()").get_value()
            history["failures"] += [f"open prepare {row}" for row in connection.require_query("SELECT gid FROM pg_prepared_xacts").get_rows()]
            for table in INITIAL_ROWS:
                if (reply := connection.run_query(f"SELECT 1 FROM {table} FOR UPDATE; LOCK TABLE {table}")).sqlstate:
                    history["failures"].append(f"table={table} is locked after all clients have ended: {reply.message}")
            if not wait_until(lambda: consumer.has_final_marker, 30):
                history["failures"].append(f"the change stream is incomplete: {dict(consumer.errors)}")
            for node in cluster.members:
                reply = Connection(get_host(node.index)).require_query(f"SELECT tallydb_wait_for_index({last_index}); SELECT id FROM operations WHERE id > 0")
                history["final_ids"].append((node.index, [int(row[0]) for row in reply.get_rows()]))
            results = [cluster.get_primary().run_command("compare", timeout_seconds=30)]
            for node in cluster.members:
                node.stop_server(signal.SIGINT)
                results.append(subprocess.run([EXECUTABLE, "verify", "--data-dir", node.directory], capture_output=True, text=True, timeout=60))
            history["failures"] += [f"{result.args[1:4]}: {result.stdout} {result.stderr}" for result in results if result.returncode]
        except Exception:
            history["failures"].append(traceback.format_exc())
        finally:
            consumer.is_stopped = True
            consumer.process.kill()
            for process in processes:
                process.kill()
        history.update(variants=options.variants, stream=consumer.lines, starts=cluster.starts, stream_errors=list(consumer.errors.items()), is_stream_complete=consumer.has_final_marker)
        history["failures"] += cluster.unexpected_exits[:3]
    return history


def print_errors(history):
    """Prints each kind of error with its counts without and with a fault in progress."""
    counts = collections.defaultdict(lambda: [0, 0, set()])
    for error in history["errors"]:
        is_during_fault = any(fault["start"] <= error["end"] and error["start"] <= fault["end"] + 0.2 for fault in history["faults"])
        entry = counts[error["sqlstate"], re.sub(r'\d+|"[^"]*"', "_", error["message"] or "")[:130]]
        entry[0 + is_during_fault] += 1
        entry[2].update([] if is_during_fault else [error["context"]])
    print("errors: without a fault, during a fault, SQLSTATE, message, contexts without a fault")
    for (sqlstate, message), (quiet_count, fault_count, contexts) in sorted(counts.items()):
        print(f"  {quiet_count:6} {fault_count:6} {sqlstate} {message} {sorted(contexts)}")


def print_availability(history):
    """Prints the longest interval without a commit, and the changes of the primary, for each kind of fault and role."""
    heartbeats, summary = sorted(history["heartbeats"]), collections.defaultdict(lambda: [0, 0, None])
    for (start_time, start_node), (end_time, end_node) in itertools.pairwise(heartbeats):
        faults = [fault for fault in history["faults"] if fault["start"] <= end_time and start_time <= fault["end"]]
        entry = summary[f"{faults[0]['name']} of {'the primary' if faults[0]['is_primary'] else 'a replica'}" if len(faults) == 1 else "several faults" if faults else "no fault"]
        entry[1] += start_node != end_node
        if end_time - start_time > entry[0]:
            entry[0], entry[2] = end_time - start_time, [(fault["time"], fault["name"], fault["node"], fault.get("detail")) for fault in faults]
    for name, (gap_seconds, change_count, details) in sorted(summary.items()):
        print(f"  {name}: longest gap {gap_seconds:.2f} s, primary changes {change_count} {details if gap_seconds > 2.5 else ''}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default in {"seconds": 90, "seed": 1, "voters": 4, "writers": 14, "fault-threads": 1, "faults": "all", "hold-seconds": 2.0, "large-interval-seconds": 3.0, "think-seconds": 0.002,
                          "ddl-interval-seconds": 0.7, "variants": "", "ignored-violations": "", "fault-seconds": 0.0, "tables": "chains,wallets,items,parts,children,bulk",
                          "concurrent-faults": "kill,terminate,pause,power_cut,switchover,isolate,drop_input,drop_output"}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    for name in ("no-ddl", "plain-disks", "upgrade"):
        parser.add_argument(f"--{name}", action="store_true")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--save-history", type=Path)
    parser.add_argument("--load-history", type=Path)
    options = parser.parse_args()
    if not options.load_history:
        enter_private_namespaces()
    history = pickle.loads(options.load_history.read_bytes()) if options.load_history else record_history(options)
    if options.save_history:
        options.save_history.write_bytes(pickle.dumps(history))
    print("faults", len(history["faults"]), dict(collections.Counter(fault["name"] for fault in history["faults"])))
    print("slowest recoveries", sorted(((round(fault["end"] - fault.get("injection_end", 0), 1), fault["name"], fault["time"]) for fault in history["faults"]), reverse=True)[:4])
    print("ddl", dict(collections.Counter(item["sqlstate"] for item in history["ddl"])), "stream restarts", history["stream_errors"])
    print("errors of --from-now", dict(collections.Counter(re.sub(r"\d+", "N", sample["error"])[:160] for sample in history["stream_samples"])))
    print_errors(history)
    print_availability(history)
    for failure in history["failures"][:6]:
        print("FAIL", failure)
    if not history["is_stream_complete"]:
        sys.exit("FAIL the record cannot be checked without the complete change stream")
    violations, counts = check_history(history)
    print("checked", dict(sorted(counts.items())))
    missed_names = check_planted_anomalies(history, violations)
    violations = {name: items for name, items in violations.items() if name not in options.ignored_violations.split(",")}
    for name, items in violations.items():
        print(f"FAIL {name}: {len(items)}", *(f"\n    {item!r:.1500}" for item in items[:2]))
    sys.exit(1 if missed_names or violations or history["failures"] else 0)


if __name__ == "__main__":
    main()
