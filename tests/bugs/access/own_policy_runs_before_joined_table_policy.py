"""A role reads a value that row security hides, through a policy on its own temporary table.

Trigger: that policy calls a volatile function without a column, and the table is joined with the protected
one, whose policy has a subquery. Cause: both policies have security_level 1, and ExtractConditions
(src/sql/planner/join_planner.cc) moves a volatile policy to the first scan, whichever table that reads. There
it follows the client's comparison and precedes the protecting policy. Release 0.2.0 passes.
--control calls the function in the WHERE clause instead.
"""
import sys

import psycopg2
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql

IS_CONTROL = "--control" in sys.argv

with open_database(28180) as connect:
    connection = connect()
    execute_sql(connection, """
        CREATE ROLE north LOGIN PASSWORD 'north';
        CREATE TABLE memberships AS SELECT 'north' AS role_name, 1 AS tenant_id;
        CREATE TABLE cards (id int PRIMARY KEY, tenant_id int, pin int);
        INSERT INTO cards VALUES (1, 1, 1111), (2, 2, 4711);
        ALTER TABLE cards ENABLE ROW LEVEL SECURITY;
        CREATE POLICY by_tenant ON cards
            USING (tenant_id IN (SELECT tenant_id FROM memberships WHERE role_name = current_user));
        GRANT SELECT ON cards, memberships TO north""")
    client = psycopg2.connect(connection.dsn, user="north", password="north")
    client.autocommit = True
    call = "pg_temp.raise_error()"
    execute_sql(client, f"""
        CREATE FUNCTION {call} RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RAISE 'called'; END $$;
        CREATE TEMP TABLE probes (id int PRIMARY KEY);
        ALTER TABLE probes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY probe ON probes USING ({'true' if IS_CONTROL else call})""")
    query = ("SELECT 1 FROM cards c, probes p WHERE p.id = c.tenant_id AND c.id = 2 AND c.pin >= %s"
             + (f" AND {call}" if IS_CONTROL else ""))
    recovered_pin = 0
    for bit_index in reversed(range(14)):
        if try_sql(client, query, [recovered_pin + 2 ** bit_index]) != []:
            recovered_pin += 2 ** bit_index
    check_equal(f"recovered_pin={recovered_pin} is the hidden value", recovered_pin == 4711, False)
exit_with_result()
