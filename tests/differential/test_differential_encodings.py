"""Binary COPY, and clients and files in single-byte encodings."""

import io

import psycopg
import psycopg2
import pytest

TABLE = """DROP TABLE IF EXISTS lines;
    CREATE TABLE lines (id bigint, payee varchar(20), amount numeric(9, 2), tags text[], data jsonb)"""


def run_copy(connection, statement, data=b""):
    """Returns the output and then the rows of the table, or the SQLSTATE."""
    stream = io.BytesIO(data)
    cursor = connection.cursor()
    try:
        cursor.copy_expert(statement, stream, size=7)
        cursor.execute("SELECT convert_to(lines::text, 'UTF8')::text FROM lines ORDER BY 1")
    except psycopg2.Error as error:
        return error.pgcode
    return stream.getvalue(), cursor.fetchall()


def record_copies(server):
    connection = psycopg2.connect(**server.get_connection_options())
    connection.autocommit = True
    connection.cursor().execute(TABLE)
    outcomes = [run_copy(connection, "COPY lines TO STDOUT (FORMAT binary)")]
    line = '1;Café – 5 €;1.5;{é};"""ü"""\r\n'.encode("cp1252")
    for encoding in ("WIN1252", "latin1", "windows-1252", "UTF8", "other"):
        for data in (line, b"2;\x81;;;\n"):
            options = f"FORMAT csv, DELIMITER ';', ENCODING '{encoding}'"
            outcomes.append(run_copy(connection, f"COPY lines FROM STDIN ({options})", data))
            outcomes.append(run_copy(connection, f"COPY lines TO STDOUT (ENCODING '{encoding}')"))
    dump, _ = run_copy(connection, "COPY lines TO STDOUT BINARY")
    extended_header = dump[:15] + b"\0\0\0\2ab" + dump[19:]
    for data in (dump, dump[:-2], dump[:-9], dump + b"x", dump[1:], extended_header,
                 dump[:20] + b"\4" + dump[21:], dump[:21] + b"\xff" + dump[22:]):
        outcomes.append(run_copy(connection, "COPY lines FROM STDIN (FORMAT binary)", data))
    outcomes.append(run_copy(connection, "COPY lines TO STDOUT (FORMAT binary, DELIMITER ',')"))
    connection.close()
    return outcomes


def record_client_session(server, encoding):
    with server.connect(client_encoding=encoding) as connection:
        outcomes = [connection.info.encoding]
        connection.add_notice_handler(lambda notice: outcomes.append(notice.message_primary))
        connection.add_notify_handler(lambda notification: outcomes.append(notification[:2]))
        connection.execute("""LISTEN "é"; NOTIFY "é", 'ü'; DO $$BEGIN RAISE NOTICE 'größe'; END$$""")
        for is_binary in (False, True):
            cursor = connection.execute(
                "SELECT upper(%t) AS größe, octet_length(%b), ARRAY[%b, 'ñ'], ROW('ß'::text)",
                ["é", "é", "ü"], binary=is_binary)
            outcomes += [cursor.description[0].name, cursor.fetchall()]
            with pytest.raises(psycopg.errors.UntranslatableCharacter):
                connection.execute("SELECT chr(1046)", binary=is_binary)
        with pytest.raises(psycopg.errors.InvalidTextRepresentation, match='"fünf"'):
            connection.execute("SELECT 'fünf'::integer")
        return outcomes


def test_copy_formats_and_encodings(single_node_group, postgresql):
    assert record_copies(single_node_group) == record_copies(postgresql)


@pytest.mark.parametrize("encoding", ["LATIN1", "WIN1252"])
def test_client_encoding(single_node_group, postgresql, encoding):
    assert record_client_session(single_node_group, encoding) == record_client_session(postgresql, encoding)
