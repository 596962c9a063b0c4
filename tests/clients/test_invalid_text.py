"""No message makes invalid UTF-8 a text value, and what an earlier release has stored can be repaired."""

import psycopg
import pytest
from psycopg import pq

from support.paths import TALLYDB_EXECUTABLE
from support.protocol_client import SYNC, ProtocolClient, encode_bind, encode_execute, encode_parse
from support.releases import get_release_executable


def connect_with_bytes(group, parameters):
    options = psycopg.conninfo.make_conninfo(**group.get_connection_options())
    return pq.PGconn.connect(options.encode() + b" " + parameters)


def test_application_name_becomes_ascii(single_node_group):
    connection = connect_with_bytes(single_node_group, b"application_name=caf\xe9" + b"x" * 100)
    assert connection.exec_(b"SHOW application_name").get_value(0, 0) == b"caf?" + b"x" * 59


@pytest.mark.parametrize("option", [b"app.user=caf\xe9", b"app.caf\xe9=1", b"search_path=caf\xe9"])
def test_other_startup_parameter_must_be_utf8(single_node_group, option):
    connection = connect_with_bytes(single_node_group, b"options=-c" + option)
    assert b"invalid byte sequence" in connection.error_message


def test_statement_and_portal_names_are_decoded(single_node_group):
    name = b"caf\xe9\0"
    query = ("SELECT octet_length(name) FROM pg_prepared_statements "
             "UNION ALL SELECT octet_length(name) FROM pg_cursors")
    with ProtocolClient(single_node_group) as client:
        assert client.exchange_messages(encode_parse(query, name), SYNC).sqlstate == "22021"
        assert client.exchange_messages(encode_parse(query), encode_bind(name), SYNC).sqlstate == "22021"
        client.run_query("SET client_encoding = 'LATIN1'")
        reply = client.exchange_messages(
            encode_parse(query, name), encode_bind(name, name), encode_execute(name), SYNC)
        assert set(reply.get_result()) == {("5",)}


@pytest.mark.long
def test_invalid_text_of_release_0_2_0_can_be_repaired(start_group):
    group = start_group(node_count=1, executable=get_release_executable("0.2.0"))
    with group.connect() as connection:
        connection.execute("""
            CREATE EXTENSION pg_trgm;
            CREATE TABLE payments (
                id int PRIMARY KEY, source text DEFAULT current_setting('application_name'));
            CREATE UNIQUE INDEX ON payments (lower(source));
            CREATE INDEX ON payments USING gin (source gin_trgm_ops)""")
    for index, name in enumerate([b"caf\xe9", b"Buchf\xfchrung", b"\xa9x", "é\ufffd".encode()]):
        client = connect_with_bytes(group, b"application_name=" + name)
        client.exec_(b"INSERT INTO payments VALUES (%d)" % index)
    group.stop()
    group.executable = TALLYDB_EXECUTABLE
    group.start()
    with group.connect() as connection:
        connection.execute("SELECT similarity(source, 'cafe'), initcap(source), ascii(source), "
                           r"length(substring(source FROM '(\m.*)(.)$')) FROM payments")
        is_invalid = r"regexp_replace(source, U&'\FFFD', U&'\FFFD', 'g') <> source"
        find_rows = f"SELECT id FROM payments WHERE {is_invalid} ORDER BY id"
        assert connection.execute(find_rows).fetchall() == [(0,), (1,), (2,)]
        connection.execute("REINDEX TABLE payments")
        connection.execute(
            rf"UPDATE payments SET source = regexp_replace(source, U&'\FFFD', '?', 'g') WHERE {is_invalid}")
        assert connection.execute("SELECT source FROM payments ORDER BY id").fetchall() == [
            ("caf?",), ("Buchf?hrung",), ("?x",), ("é\ufffd",)]
    group.stop()
    group.nodes[0].verify()


@pytest.mark.long
def test_invalid_text_with_equal_unique_keys_can_be_repaired(start_group):
    create_index = "CREATE UNIQUE INDEX source_key ON payments (lower(source))"
    group = start_group(node_count=1, executable=get_release_executable("0.2.0"))
    with group.connect() as connection:
        connection.execute(
            "CREATE TABLE payments (id int, source text DEFAULT current_setting('application_name'))")
        connection.execute(create_index)
    for index, name in enumerate([b"caf\xe9ab", b"caf\xe8ab"]):
        client = connect_with_bytes(group, b"application_name=" + name)
        client.exec_(b"INSERT INTO payments VALUES (%d)" % index)
    group.stop()
    group.executable = TALLYDB_EXECUTABLE
    group.start()
    with group.connect() as connection:
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("REINDEX TABLE payments")
        connection.execute("DROP INDEX source_key")
        connection.execute(r"UPDATE payments SET source = regexp_replace(source, U&'\FFFD', '?', 'g')")
        connection.execute("UPDATE payments SET source = source || id WHERE id = 1")
        connection.execute(create_index)
        assert connection.execute("SELECT source FROM payments ORDER BY id").fetchall() == [
            ("caf?ab",), ("caf?ab1",)]
    group.stop()
    group.nodes[0].verify()
