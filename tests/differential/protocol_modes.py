"""The ways in which a client can send one statement."""

import re

from support.protocol_client import (FLUSH, SYNC, encode_bind, encode_describe, encode_execute, encode_parse,
                                     encode_run)

BINARY_FORMATS = [1]
COPY_ESCAPES = {"b": "\b", "f": "\f", "n": "\n", "r": "\r", "t": "\t", "v": "\v"}


def run_named(client, text, result_formats=()):
    reply = client.exchange_messages(encode_parse(text, "named"), encode_describe(b"S", "named"), SYNC)
    if reply.sqlstate:
        return reply
    return client.exchange_messages(encode_bind("", "named", result_formats=result_formats),
                                    encode_describe(b"P"), encode_execute(), SYNC)


def run_with_row_limit(client, text, interleaved_statement=None):
    """`interleaved_statement` runs whenever the portal is suspended."""
    messages, rows = [encode_parse(text, "named"), encode_bind("portal", "named")], []
    while True:
        reply = client.exchange_messages(*messages, encode_execute("portal", len(rows) + 1), FLUSH,
                                         final_message_types=b"sCE")
        messages, rows = [], rows + reply.rows
        if reply.last_message_type != b"s":
            break
        if interleaved_statement:
            client.exchange_messages(encode_run(interleaved_statement), FLUSH, final_message_types=b"CE")
    reply.rows, reply.sqlstate = rows, client.exchange_messages(SYNC).sqlstate or reply.sqlstate
    return reply


def run_binary_cursor(client, text):
    reply = client.run_query(f"DECLARE result CURSOR WITH HOLD FOR {text}")
    if reply.sqlstate:
        return reply
    return client.exchange_messages(encode_parse("FETCH ALL result"),
                                    encode_bind(result_formats=BINARY_FORMATS), encode_execute(), SYNC)


def run_copy(client, text):
    def decode_field(field):
        if field == r"\N":
            return None
        return re.sub(r"\\(.)", lambda match: COPY_ESCAPES.get(match[1], match[1]), field)

    reply = client.run_query(f"COPY ({text}) TO STDOUT")
    reply.rows = [tuple(map(decode_field, line.split("\t"))) for line in reply.copy_lines]
    return reply


def list_modes(client, text, interleaved_write):
    """Returns a function for each mode that applies to `text`. `interleaved_write` is rolled back."""
    send, query = client.exchange_messages, client.run_query
    parse, bind, execute = encode_parse(text), encode_bind(), encode_execute()
    modes = {
        "simple": lambda: query(text),
        "multiple_statements": lambda: query(f"BEGIN; {text}; COMMIT"),
        "unnamed": lambda: send(parse, bind, execute, SYNC),
        "described_portal": lambda: send(parse, bind, encode_describe(b"P"), execute, SYNC),
        "described_statement": lambda: send(parse, encode_describe(b"S"), bind, execute, SYNC),
        "separate_bind": lambda: send(parse, bind, FLUSH, execute, SYNC),
        "named": lambda: run_named(client, text),
        "pipeline": lambda: send(encode_run("SET jit = off"), parse, bind, execute, SYNC),
        "row_limit": lambda: run_with_row_limit(client, text),
        "interleaved_row_limit": lambda: run_with_row_limit(client, text, "SELECT 1"),
        "prepare_execute": lambda: query(f"PREPARE named AS {text}; EXECUTE named"),
        "binary_named": lambda: run_named(client, text, BINARY_FORMATS),
        "binary_unnamed": lambda: send(parse, encode_bind(result_formats=BINARY_FORMATS), execute, SYNC),
    }
    is_read_only = not re.search(r"(?i)\b(insert|update|delete|share)\b", text)
    if is_read_only:
        modes |= {
            "cursor": lambda: query(f"BEGIN; DECLARE result CURSOR FOR {text}; FETCH 1 result; SAVEPOINT s;"
                                    f"{interleaved_write}; FETCH 1 result; ROLLBACK TO s; FETCH ALL result;"
                                    "COMMIT"),
            "held_cursor": lambda: query(f"BEGIN; DECLARE result CURSOR WITH HOLD FOR {text}; COMMIT;"
                                         "FETCH ALL result"),
            "binary_cursor": lambda: run_binary_cursor(client, text),
        }
    if is_read_only or "RETURNING" in text.upper():
        modes["copy"] = lambda: run_copy(client, text)
    return modes
