"""Sequences of protocol messages that no driver sends by default get PostgreSQL's replies."""

import os
import socket
import struct

import pytest


def encode_message(message_type, *fields):
    body = b"".join(field.encode() + b"\0" if isinstance(field, str) else field for field in fields)
    return message_type + struct.pack("!i", len(body) + 4) + body


def encode_query(text):
    return encode_message(b"Q", text)


def encode_parse(text, name="", type_oids=()):
    return encode_message(b"P", name, text, struct.pack(f"!h{len(type_oids)}i", len(type_oids), *type_oids))


def encode_bind(portal="", statement="", values=(), result_formats=()):
    return encode_message(b"B", portal, statement, struct.pack("!hh", 0, len(values)),
                          *(struct.pack("!i", len(value)) + value for value in values),
                          struct.pack(f"!h{len(result_formats)}h", len(result_formats), *result_formats))


def encode_execute(portal="", row_count=0):
    return encode_message(b"E", portal, struct.pack("!i", row_count))


def encode_describe(kind, name=""):
    return encode_message(b"D", kind, name)


def encode_run(text, row_count=0):
    return encode_parse(text) + encode_bind() + encode_execute(row_count=row_count)


SYNC = encode_message(b"S")
COPY_DONE = encode_message(b"c")
BEGIN = encode_query("BEGIN")
FAIL = encode_query("SELECT no_such_column")
ROLLBACK = encode_query("ROLLBACK")
SELECT = "SELECT id FROM items ORDER BY id"
INSERT = "INSERT INTO items VALUES (4), (5), (6) RETURNING id"
COPY = "COPY items FROM STDIN"

SEQUENCES = {
    "failed_parse_drops_unnamed_statement": [encode_parse(INSERT), SYNC, encode_parse("SELEC"), SYNC,
                                             encode_bind(), encode_execute(), SYNC],
    "query_drops_unnamed_statement": [encode_parse(SELECT), SYNC, encode_query(""), encode_bind(), SYNC],
    "query_drops_unnamed_portal": [BEGIN, encode_parse(SELECT), encode_bind(), encode_query("SELECT 1"),
                                   encode_execute(), SYNC],
    "exact_row_limit": [encode_run(SELECT, 3), encode_execute(row_count=3), encode_execute(), SYNC],
    "suspended_write_is_complete": [encode_run(INSERT, 1), SYNC],
    "resumed_write": [encode_run(INSERT, 2), encode_execute(row_count=2), SYNC],
    "write_runs_once": [encode_run("DELETE FROM items WHERE id = 1"), encode_execute(), SYNC],
    "row_limit_of_utility": [encode_run("SHOW TimeZone", 1), encode_execute(), SYNC],
    "empty_statement": [encode_parse(""), encode_describe(b"S"), encode_bind(), encode_describe(b"P"),
                        encode_execute(), encode_execute(), SYNC],
    "portal_ends_at_sync": [encode_parse(SELECT), encode_bind("p"), SYNC, encode_execute("p"), SYNC],
    "portal_outlives_statement": [encode_parse(SELECT, "s"), encode_bind("p", "s"),
                                  encode_message(b"C", b"S", "s"), encode_execute("p"), SYNC],
    "duplicate_names": [encode_parse(SELECT, "s"), encode_parse(SELECT, "s"), SYNC, encode_bind("p", "s"),
                        encode_bind("p", "s"), SYNC],
    "close_of_unknown_names": [encode_message(b"C", b"S", "x"), encode_message(b"C", b"P", "x"), SYNC],
    "portal_as_cursor": [BEGIN, encode_parse(SELECT), encode_bind("p"), encode_query("FETCH 2 FROM p"),
                         encode_execute("p"), SYNC],
    "cursor_as_portal": [BEGIN, encode_query(f"DECLARE c CURSOR FOR {SELECT}"), encode_describe(b"P", "c"),
                         encode_execute("c", 2), encode_execute("c"), SYNC],
    "statement_names_are_shared_with_sql": [encode_parse(SELECT, "s"), SYNC, encode_query("EXECUTE s"),
                                            encode_query("DEALLOCATE s"), encode_bind("", "s"), SYNC],
    "error_undoes_pipeline": [encode_run(INSERT), encode_run("SELECT 1 / (id - 5) FROM items WHERE id = 5"),
                              encode_run("DELETE FROM items"), SYNC],
    "commit_inside_pipeline": [encode_run(INSERT), encode_run("COMMIT"), encode_run("DELETE FROM items"),
                               encode_run(INSERT), encode_run(INSERT), SYNC],
    "begin_adopts_pipeline": [encode_run(INSERT), encode_run("BEGIN"), SYNC, ROLLBACK],
    "query_commits_pipeline": [encode_run(INSERT), encode_query("SELECT 1"), ROLLBACK],
    "savepoint_in_pipeline": [encode_run(INSERT), encode_run("SAVEPOINT a"), SYNC],
    "decision_in_pipeline": [encode_run(INSERT), encode_run("COMMIT PREPARED 'x'"), SYNC],
    "failed_block": [BEGIN, encode_parse(SELECT, "s"), encode_parse("DELETE FROM items", "d"),
                     encode_bind("p", "s"), FAIL,
                     encode_describe(b"S", "s"), SYNC, encode_describe(b"S", "d"), SYNC,
                     encode_describe(b"P", "p"), SYNC, encode_execute("p"), SYNC, encode_bind("", "s"), SYNC,
                     encode_run("COMMIT"), SYNC],
    "unused_parameter_types": [encode_parse("SELECT 1", type_oids=[23]), encode_describe(b"S"),
                               encode_bind(values=[b"1"]), encode_execute(), SYNC],
    "undetermined_parameter": [encode_parse("SELECT $2::int"), SYNC],
    "wrong_parameter_count": [encode_parse("SELECT $1::int"), encode_bind(), SYNC],
    "invalid_parameter_text": [encode_parse("SELECT $1::text"), encode_bind(values=[b"a\0b"]), SYNC],
    "wrong_result_format_count": [encode_parse(SELECT), encode_bind(result_formats=[0, 0]), SYNC],
    "two_statements_in_parse": [encode_parse("SELECT 1; SELECT 2"), SYNC],
    "syntax_error_precedes_all_statements": [encode_query(f"{INSERT}; COMMIT; SELEC")],
    "copy_in_extended_protocol": [encode_run(COPY), encode_message(b"d", b"1"), encode_message(b"H"),
                                  encode_message(b"d", b"0\n"), COPY_DONE, SYNC],
    "copy_fail": [encode_query(COPY), encode_message(b"d", b"7\n"), encode_message(b"f", "reason")],
    "copy_data_after_error": [encode_query(COPY), encode_message(b"d", b"x\n"), encode_message(b"d", b"8\n"),
                              COPY_DONE],
    "copy_out": [encode_run(f"COPY ({SELECT}) TO STDOUT", 1), SYNC],
    "reported_setting_is_rolled_back": [BEGIN, encode_query("SET application_name = 'a'"), ROLLBACK],
    "setting_in_failed_pipeline": [encode_run("SET application_name = 'a'"), encode_run("SELEC"), SYNC],
    "discard_all": [encode_parse(SELECT, "s"), SYNC, encode_query("DISCARD ALL"), encode_bind("", "s"), SYNC],
}


def exchange_messages(server, messages):
    """Returns the replies, without the parts that may differ, and then those to a query of the table."""
    with server.connect(sslmode="disable") as connection:
        connection.execute("DROP TABLE IF EXISTS items; CREATE TABLE items (id int PRIMARY KEY);"
                           "INSERT INTO items VALUES (1), (2), (3); SET TimeZone = 'UTC'")
        with socket.socket(fileno=os.dup(connection.fileno())) as stream:
            stream.settimeout(30)
            stream.sendall(b"".join(messages) + encode_query(SELECT) + encode_query("last_statement"))
            reader = stream.makefile("rb")
            replies = []
            while True:
                message_type, length = struct.unpack("!ci", reader.read(5))
                body = reader.read(length - 4)
                if message_type in b"EN":
                    if b"last_statement" in body:  # The syntax error marks the end.
                        return replies
                    body = next(field[1:] for field in body.split(b"\0") if field.startswith(b"C"))
                replies.append((message_type, body[:2] if message_type == b"T" else body))


@pytest.mark.parametrize("name", SEQUENCES)
def test_replies_equal_those_of_postgresql(single_node_group, postgresql, name):
    messages = SEQUENCES[name]
    assert exchange_messages(single_node_group, messages) == exchange_messages(postgresql, messages)
