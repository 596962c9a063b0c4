"""Correlated and lateral subqueries return PostgreSQL's rows if the statement changes the tenant and the time zone for each outer row.

Promises: S1, S5.
PostgreSQL runs without hash joins and materialization, which keep the rows of a previous setting.
"""
import itertools

from schema_support import execute_checked, report_failures
from servers import PostgresServer, Session, TallyServer

SCHEMA = """
CREATE TABLE tenants (id int PRIMARY KEY, region int, kind int);
INSERT INTO tenants VALUES (1,1,1),(2,1,1),(3,1,1),(4,1,1),(5,0,1),(6,0,1);
CREATE TABLE accounts (id int PRIMARY KEY, region int);
INSERT INTO accounts SELECT g, g % 2 FROM generate_series(1, 10) g;
CREATE TABLE entries (id int PRIMARY KEY, tenant int, account int, kind int, amount int, at timestamptz);
INSERT INTO entries SELECT g, 1 + g % 7, 1 + g / 2 % 10, 1, g,
    timestamptz '2020-01-01 00:00+00' + g * interval '1 minute' FROM generate_series(1, 400) g;
ANALYZE tenants, accounts, entries;
SET app.tenant = 0;
CREATE FUNCTION use_tenant(id int) RETURNS int LANGUAGE plpgsql AS $x$BEGIN
    PERFORM set_config('app.tenant', ((id + 1) / 2 + id / 6)::text, true), set_config('timezone', 'Etc/GMT+' || id, true); RETURN id; END$x$;
CREATE FUNCTION get_tenant() RETURNS int STABLE LANGUAGE plpgsql AS $x$BEGIN RETURN current_setting('app.tenant')::int; END$x$;
CREATE TABLE own_entries AS TABLE entries;
CREATE POLICY own_tenant ON own_entries USING (tenant >= current_setting('app.tenant')::int);
ALTER TABLE own_entries ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
"""
CONDITIONS = [
    "e.tenant = current_setting('app.tenant')::int",
    "e.tenant + 0 <= current_setting('app.tenant')::int AND e.at < now()",
    "e.tenant = get_tenant()",
    "e.at::date = '2020-01-01'",
    "e.tenant = ANY (ARRAY[current_setting('app.tenant')::int, 7])",
    "CASE WHEN e.id < 0 THEN current_setting('app.none')::int = 1 ELSE e.tenant = current_setting('app.tenant')::int END",
    "NULLIF(e.tenant, current_setting('app.tenant')::int) IS NULL",
    "e.at < '2020-01-01'::text::timestamptz",
    "e.at < timestamp '2020-01-01'",
    "e.tenant BETWEEN current_setting('app.tenant')::int AND current_setting('app.tenant')::int + 1",
    "(e.tenant, e.kind) = (current_setting('app.tenant')::int, 1)",
    "e.at < date '2020-01-01'",
    "e.at < ANY(ARRAY[timestamp '2020-01-01'])",
    "e.tenant IN (SELECT a2.id FROM accounts a2 WHERE a2.id = e.tenant AND a2.id = get_tenant())",
]
SUBQUERIES = [
    "SELECT sum(amount) FROM entries e WHERE e.kind = t.kind AND {condition} AND {dependency}",
    "SELECT sum(amount) FROM accounts a LEFT JOIN entries e ON e.account = a.id AND {condition} WHERE a.region = t.region AND {dependency}",
    "SELECT sum(amount) FROM accounts a JOIN entries e ON e.account = a.id AND {condition} WHERE a.region = t.region AND {dependency}",
    "WITH o AS MATERIALIZED (SELECT * FROM entries e WHERE e.kind = t.kind AND {condition}) "
    "SELECT sum(amount) FROM o WHERE {dependency}",
    "WITH o AS (SELECT * FROM entries e WHERE e.kind = t.kind AND {condition}) "
    "SELECT sum(a.amount) FROM o a JOIN o b ON a.id = b.id WHERE {dependency}",
    "WITH o AS MATERIALIZED (SELECT * FROM entries e WHERE e.kind = t.kind AND {condition}), p AS MATERIALIZED (SELECT * FROM o) "
    "SELECT sum((SELECT sum(amount) FROM p WHERE p.account = a.id)) FROM accounts a WHERE {dependency}",
    "WITH RECURSIVE o AS (SELECT id, amount FROM entries e WHERE e.kind = t.kind AND {condition} "
    "UNION ALL SELECT id + 1000, amount FROM o WHERE id < 1000) "
    "SELECT sum(amount) FROM o WHERE {dependency}",
    "WITH o AS MATERIALIZED (SELECT * FROM entries e WHERE e.kind = t.kind AND {condition}) "
    "SELECT sum(amount) FROM o WHERE {dependency} UNION ALL SELECT 1 FROM o WHERE false",
    "SELECT sum(s) FROM (SELECT kind, account, sum(amount) s FROM entries e WHERE {condition} GROUP BY 1, 2) g WHERE g.kind = t.kind AND {dependency}",
    "SELECT id FROM entries e WHERE e.kind = t.kind AND {condition} AND {dependency} ORDER BY id DESC LIMIT 1",
    "SELECT sum(x) FROM accounts a, LATERAL (WITH o AS MATERIALIZED (SELECT * FROM entries e WHERE e.kind = t.kind AND {condition}) "
    "SELECT sum(amount) x FROM o WHERE o.account = a.id) l WHERE {dependency}",
    "SELECT sum(amount) FROM accounts a JOIN LATERAL (SELECT * FROM entries e WHERE e.kind = t.kind AND {condition} OFFSET 0) l ON l.account = a.id WHERE {dependency}",
    "SELECT sum(amount) FROM own_entries e JOIN accounts a ON a.id + 0 = e.account WHERE a.region = t.region AND {condition} AND {dependency}",
]
# (statement, dependency)
FORMS = [("SELECT use_tenant(id), ({}) FROM tenants t", "true"),
         ("SELECT t.id, s.* FROM tenants t, use_tenant(t.id) u, LATERAL ({}) s", "u > 0")]
OWN_ROWS = "WITH o AS MATERIALIZED (SELECT * FROM entries e WHERE e.kind = t.kind AND e.tenant = current_setting('app.tenant')::int)"
STATEMENTS = [
    # The WITH query runs once for each outer row, although its subquery changes the setting between two readers.
    f"SELECT use_tenant(id), ARRAY({OWN_ROWS} SELECT sum(id) FROM o UNION ALL SELECT use_tenant(6) UNION ALL SELECT sum(id) FROM o) "
    "FROM tenants t",
    f"UPDATE tenants t SET region = region + 0 * use_tenant(id) RETURNING id, ({OWN_ROWS} SELECT sum(amount) FROM o)",
]

with TallyServer(24610) as server, PostgresServer(24611) as postgres:
    session, oracle = Session(server.dsn), Session(postgres.create_database("settings"))
    execute_checked(session, "CREATE ROLE ledger_owner; GRANT ALL ON SCHEMA public TO ledger_owner; SET ROLE ledger_owner")
    execute_checked(session, SCHEMA)
    execute_checked(oracle, SCHEMA)
    execute_checked(oracle, "SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_material = off; SET enable_memoize = off")
    failures = []
    combinations = [form.format(subquery.format(condition=condition, dependency=dependency))
                    for subquery, condition, (form, dependency) in itertools.product(SUBQUERIES, CONDITIONS, FORMS)]
    for statement in combinations + STATEMENTS:
        rows, expected_rows = execute_checked(session, statement), execute_checked(oracle, statement)
        if rows != expected_rows:
            failures.append(f"{statement=} {rows=} {expected_rows=}")
report_failures(failures)
