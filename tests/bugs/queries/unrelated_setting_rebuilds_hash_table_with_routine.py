"""A function that sets an unrelated setting for each outer row rebuilds a subquery's hash table whose filter calls a STABLE routine.

Promise: docs/plans.md (a join on equality without an index uses a hash table).
Cause: the settings that a routine reads are unknown, so any change discards the hash table (planner/invariant_caches.cc).
--control assigns no setting.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

ACTION = "NULL" if IS_CONTROL else "PERFORM set_config('app.audited_account', id::text, true)"
STATEMENT = """SELECT audit_account(a.id), (SELECT count(h.expiry) FROM entries e
    LEFT JOIN holds h ON h.entry_id = e.id AND h.expiry > get_cutoff() WHERE e.account = a.id) FROM accounts a"""

with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""
        CREATE TABLE accounts AS SELECT generate_series(1, 3000) AS id;
        CREATE TABLE entries (id int PRIMARY KEY, account int);
        INSERT INTO entries SELECT g, g % 3000 FROM generate_series(1, 50000) g;
        CREATE INDEX ON entries (account);
        CREATE TABLE holds AS SELECT g AS entry_id, timestamptz '2100-01-01' AS expiry FROM generate_series(1, 50000) g;
        CREATE FUNCTION audit_account(id int) RETURNS int LANGUAGE plpgsql AS $$BEGIN {ACTION}; RETURN id; END$$;
        CREATE FUNCTION get_cutoff() RETURNS timestamptz STABLE LANGUAGE plpgsql AS 'BEGIN RETURN now(); END';
        SET statement_timeout = '5s'""")
    result = session.execute(STATEMENT)
report_failures([f"{result=}"] if result.sqlstate else [])
