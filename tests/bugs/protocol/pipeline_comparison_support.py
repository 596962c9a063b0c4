"""Compares the replies of TallyDB and PostgreSQL 15 to the same extended-protocol messages."""
import sys

import psycopg2

from protocol_support import SYNC, ProtocolClient, encode_bind, encode_execute, encode_parse
from servers import PostgresServer, TallyServer

BASE_PORT = 24500
SCHEMA = """CREATE TABLE accounts (id int UNIQUE);
CREATE PROCEDURE commit_transaction() LANGUAGE plpgsql AS $$ BEGIN COMMIT; END $$"""


def encode_statement(text, portal_name=""):
    return encode_parse(text) + encode_bind(portal_name=portal_name) + encode_execute(portal_name)


def run_pipelines(dsn, pipelines):
    client = ProtocolClient(psycopg2.connect(dsn, sslmode="disable"))
    assert client.run_query(SCHEMA).sqlstate is None
    replies = [client.exchange_messages(messages, SYNC) for messages in pipelines]
    return [(reply.tags, reply.rows, reply.sqlstate) for reply in replies]


def compare_pipelines(*pipelines):
    """Sends Sync after each of `pipelines`, and exits with 1 if the replies differ."""
    with PostgresServer(BASE_PORT) as oracle:
        expected = run_pipelines(oracle.create_database("tallydb"), pipelines)
    with TallyServer(BASE_PORT + 1) as server:
        actual = run_pipelines(server.dsn, pipelines)
    if actual != expected:
        sys.exit(f"FAIL: the replies differ\n  expected: {expected}\n  actual:   {actual}")
