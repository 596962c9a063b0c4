"""A statement name in Latin-1 is stored as invalid UTF-8, and can end the server process.

Trigger: a LATIN1 client prepares a statement with a non-ASCII name and reads pg_prepared_statements.
Cause: ProtocolSession::Parse and Bind (src/sql/session/protocol_session.cc) neither convert nor validate
statement_name and portal_name; ListTrigrams then steps over the end of the text.
--control uses an ASCII name.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from psycopg import pq

STATEMENT_NAME = b"cafe" if "--control" in sys.argv else b"caf\xe9"

with open_group(27800, 1) as group:
    observer = group.connect()
    execute_sql(observer, "CREATE TABLE statement_names (name text)")
    client = pq.PGconn.connect(f"host=127.0.0.1 port={group.base_port} user=tallydb client_encoding=LATIN1 "
                               f"password={group.password} gssencmode=disable".encode())
    if client.status != pq.ConnStatus.OK:
        raise RuntimeError(client.error_message)
    client.prepare(STATEMENT_NAME, b"SELECT 1")
    client.exec_(b"INSERT INTO statement_names SELECT name FROM pg_prepared_statements")
    check_equal("stored names with the invalid byte 0xE9",
                try_sql(observer, r"SELECT 1 FROM statement_names WHERE md5(name) = md5('caf\351'::bytea)"),
                [])
    client.exec_(b"SELECT tallydb_similarity(name, 'cafe') FROM pg_prepared_statements")
    check_equal("result in another session", try_sql(observer, "SELECT 1"), [(1,)])
exit_with_result()
