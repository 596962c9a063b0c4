"""Sequences of protocol messages that no driver sends by default get PostgreSQL's replies."""

from random import Random

import pytest

from differential.message_sequences import MessageSequenceGenerator
from support.protocol_client import (COPY_DONE, SYNC, ProtocolClient, decode_columns, decode_sqlstate,
                                     encode_bind, encode_describe, encode_execute, encode_message,
                                     encode_parse, encode_query, encode_run)

BEGIN = encode_query("BEGIN")
FAIL = encode_query("SELECT no_such_column")
ROLLBACK = encode_query("ROLLBACK")
SELECT = "SELECT id FROM items ORDER BY id"
INSERT = "INSERT INTO items VALUES (4), (5), (6) RETURNING id"
COPY = "COPY items FROM STDIN"


def encode_copy_with_statement(statement, line):
    return [encode_query(f"{COPY};{statement}"), encode_message(b"d", f"{line}\n".encode()), COPY_DONE]


SEQUENCES = {
    "literal_after_copy": encode_copy_with_statement("UPDATE items SET id = id + 12.50", "9".rjust(100)),
    "literal_after_large_copy": encode_copy_with_statement("SELECT 'batch'", "9".rjust(200_000)),
    "text_after_copy": encode_copy_with_statement("SELECT id % 2 FROM items GROUP BY id % 2 ORDER BY 1",
                                                  "9".rjust(100)),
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
    "decision_among_statements": [encode_query("COMMIT PREPARED 'x'; ROLLBACK PREPARED 'y'"),
                                  encode_query(f"{INSERT}; COMMIT; ROLLBACK PREPARED 'y'")],
    "unneeded_failing_constant": [
        encode_query("SELECT 1 / 1 FROM items WHERE id = 9"),
        encode_query("SELECT 1 / 0 FROM items WHERE id = 9"),
        encode_query("UPDATE items SET id = 3000000000 WHERE id = 9"),
        encode_query("DELETE FROM items WHERE id > 0 OR id = 2147483647 + 1"),
        encode_query("SELECT CASE WHEN id > 0 THEN 1 ELSE 1 / 0 END FROM items"),
        encode_query("SELECT CASE WHEN 1 > 0 THEN id ELSE 1 / 0 END FROM items WHERE id = 1")],
    "timeout_spans_executions_of_portal": [
        encode_query("SET statement_timeout = '2s'"),
        encode_run("SELECT pg_sleep(n) FROM unnest(ARRAY[0.3, 1.8]) n", 1), encode_execute(), SYNC],
    "timeout_excludes_work_of_commit": [
        BEGIN, encode_query("DECLARE c CURSOR WITH HOLD FOR SELECT pg_sleep(0.6)"),
        encode_query("SET LOCAL statement_timeout = '500ms'"), encode_query("COMMIT")],
    "suspended_inserts": [encode_run(INSERT, 1), encode_run("INSERT INTO items VALUES (7) RETURNING id", 1),
                          SYNC],
    "sync_reveals_suspended_write": [BEGIN, encode_run(INSERT, 1), SYNC, encode_run(SELECT), SYNC],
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
    "timestamp_of_described_statement": [encode_parse("SELECT now() > '2020-01-01Z'"), encode_bind(),
                                         encode_describe(b"P"), encode_execute(), SYNC],
    "timestamp_parameter": [encode_parse("SELECT $1::timestamptz = now()"), encode_bind(values=[b"now"]),
                            encode_execute(), SYNC],
    "snapshot_of_bind": [BEGIN, encode_parse(SELECT), encode_bind("p"), encode_query("DELETE FROM items"),
                         encode_execute("p"), SYNC],
    "write_has_snapshot_of_execute": [BEGIN, encode_parse("DELETE FROM items"), encode_bind("p"),
                                      encode_query(INSERT), encode_execute("p"), SYNC],
    "fetch_from_failed_portal": [encode_query("BEGIN READ ONLY"), encode_parse(INSERT), encode_bind("p"),
                                 encode_query("SAVEPOINT s"), encode_execute("p"), SYNC,
                                 encode_query("ROLLBACK TO s"), encode_query("FETCH p"), ROLLBACK],
    "inferred_cursor_parameter": [BEGIN, encode_parse("DECLARE c CURSOR FOR SELECT 1 + $1"),
                                  encode_bind(values=[b"2"]), encode_execute(), encode_run("FETCH c"), SYNC],
    "portal_ends_at_chained_commit": [BEGIN, encode_parse("COMMIT AND CHAIN"),
                                      *[encode_bind("p"), encode_execute("p")] * 2, SYNC],
    "query_of_several_statements_is_a_block": [
        encode_query("LOCK items; DECLARE c CURSOR FOR SELECT 1; FETCH c"),
        encode_query("CREATE INDEX CONCURRENTLY ON items (id); SELECT 1")],
    "cursor_of_routine_as_portal": [
        BEGIN, encode_query(f"DO $$ DECLARE c refcursor := 'c'; BEGIN OPEN c FOR {SELECT}; END $$"),
        encode_describe(b"P", "c"), encode_execute("c", 2), SYNC, FAIL, encode_execute("c"), SYNC],
    "discard_all": [encode_parse(SELECT, "s"), SYNC, encode_query("DISCARD ALL"), encode_bind("", "s"), SYNC],
}


def create_items(client):
    reply = client.run_query("DROP TABLE IF EXISTS items; CREATE TABLE items (id int PRIMARY KEY);"
                             "CREATE SEQUENCE numbers START 10 OWNED BY items.id;"
                             "INSERT INTO items VALUES (1), (2), (3); SET TimeZone = 'UTC'")
    assert reply.sqlstate is None


def normalize_message(message_type, body):
    """Removes the parts that may differ."""
    decoders = {b"E": decode_sqlstate, b"N": decode_sqlstate, b"T": decode_columns}
    return message_type, decoders.get(message_type, bytes)(body)


def exchange_messages(server, messages):
    """Returns the replies, and then those to a query of the table."""
    with ProtocolClient(server) as client:
        create_items(client)
        client.send_messages(*messages, encode_query(SELECT), encode_query("last_statement"))
        replies = []
        while True:
            message_type, body = client.read_message()
            if message_type == b"E" and b"last_statement" in body:  # The syntax error marks the end.
                return replies
            replies.append(normalize_message(message_type, body))


@pytest.mark.parametrize("name", SEQUENCES)
def test_replies_equal_those_of_postgresql(single_node_group, postgresql, name):
    messages = SEQUENCES[name]
    assert exchange_messages(single_node_group, messages) == exchange_messages(postgresql, messages)


def test_read_directly_after_suspended_write_is_refused(single_node_group):
    """PostgreSQL would omit the inserted rows."""
    replies = exchange_messages(single_node_group, [encode_run(INSERT, 1), encode_run(SELECT), SYNC])
    assert (b"E", "0A000") in replies


def test_function_directly_after_suspended_write(single_node_group, postgresql):
    definitions = encode_query("""
        CREATE OR REPLACE FUNCTION count_stable() RETURNS bigint STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT count(*) FROM items); END';
        CREATE OR REPLACE FUNCTION count_volatile() RETURNS bigint LANGUAGE plpgsql
            AS 'BEGIN RETURN count_stable(); END'""")

    def call_function(server, name):
        call = encode_run(f"SELECT {name}()")
        return exchange_messages(server, [definitions, encode_run(INSERT, 1), call, SYNC])

    assert (b"E", "0A000") in call_function(single_node_group, "count_stable")
    assert call_function(single_node_group, "count_volatile") == call_function(postgresql, "count_volatile")


def normalize_reply(reply):
    """Also removes the partial result of a statement that fails, which depends on buffering."""
    messages = []
    for message_type, body in reply.messages:
        while message_type == b"E" and messages and messages[-1][0] in b"TD":
            messages.pop()
        messages.append(normalize_message(message_type, body))
    return messages


def test_random_message_sequences(single_node_group, postgresql, seed):
    generator, history = MessageSequenceGenerator(Random(seed)), []
    with ProtocolClient(single_node_group) as client, ProtocolClient(postgresql) as reference:
        def compare_cycle(messages):
            """Returns whether the transaction block has failed."""
            history.append(messages.replace(b"  ", b""))
            actual, expected = (normalize_reply(peer.exchange_messages(messages))
                                for peer in (client, reference))
            assert actual == expected, "\n".join(map(repr, [*history[-12:], actual, expected]))
            return expected[-1] == (b"Z", b"E")

        create_items(client)
        create_items(reference)
        for _ in range(1500):
            if compare_cycle(generator.generate_cycle()) and len(history) % 4 != 0:
                if compare_cycle(encode_query("ROLLBACK TO s")):
                    compare_cycle(encode_query("ROLLBACK; BEGIN; SAVEPOINT s"))
