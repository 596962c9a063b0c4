"""Sends individual messages of the PostgreSQL protocol."""

import contextlib
import os
import socket
import struct

from support.waiting import DEFAULT_TIMEOUT_SECONDS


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
FLUSH = encode_message(b"H")


def decode_sqlstate(body):
    return next(field[1:].decode() for field in body.split(b"\0") if field.startswith(b"C"))


def decode_row(body):
    values, offset = [], 2
    while offset < len(body):
        size = struct.unpack_from("!i", body, offset)[0]
        offset += 4
        values.append(None if size < 0 else body[offset:offset + size].decode(errors="backslashreplace"))
        offset += max(size, 0)
    return tuple(values)


def decode_columns(body):
    """Returns (name, type OID) for each field of a RowDescription."""
    columns, remaining = [], body[2:]
    while remaining:
        name, remaining = remaining.split(b"\0", 1)
        columns.append((name.decode(), struct.unpack_from("!i", remaining, 6)[0]))
        remaining = remaining[18:]
    return columns


class Reply:
    def __init__(self, messages):
        self.messages = messages
        self.last_message_type = messages[-1][0]
        self.rows = [decode_row(body) for kind, body in messages if kind == b"D"]
        self.copy_lines = [body[:-1].decode() for kind, body in messages if kind == b"d"]
        self.columns = next((decode_columns(body) for kind, body in messages if kind == b"T"), None)
        self.sqlstate = next((decode_sqlstate(body) for kind, body in messages if kind == b"E"), None)

    def get_result(self):
        return self.sqlstate or self.rows


class ProtocolClient:
    """A context manager that logs in to `server` with psycopg, and then uses the socket directly."""

    def __init__(self, server):
        self._connection = server.connect(sslmode="disable")
        self.process_id = self._connection.info.backend_pid
        self._socket = socket.socket(fileno=os.dup(self._connection.fileno()))
        self._socket.settimeout(DEFAULT_TIMEOUT_SECONDS)
        self._reader = self._socket.makefile("rb")

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self._reader.close()
        self._socket.close()
        self._connection.close()

    def send_messages(self, *messages):
        self._socket.sendall(b"".join(messages))

    def read_message(self):
        """Returns the type and the body."""
        header = self._reader.read(5)
        if len(header) < 5:
            raise ConnectionError("the server closed the connection")
        message_type, length = struct.unpack("!ci", header)
        return message_type, self._reader.read(length - 4)

    def read_available_messages(self, quiet_seconds=0.05):
        """Reads until nothing arrives for `quiet_seconds`. The client cannot read afterwards."""
        self._socket.settimeout(quiet_seconds)
        messages = []
        with contextlib.suppress(TimeoutError):
            while True:
                messages.append(self.read_message())
        return messages

    def exchange_messages(self, *messages, final_message_types=b"Z"):
        """Sends `messages`, and reads until a message has one of `final_message_types`."""
        self.send_messages(*messages)
        replies = [self.read_message()]
        while replies[-1][0] not in final_message_types:
            replies.append(self.read_message())
        return Reply(replies)

    def run_query(self, text):
        return self.exchange_messages(encode_query(text))
