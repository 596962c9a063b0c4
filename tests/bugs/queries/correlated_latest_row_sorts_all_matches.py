"""A correlated ORDER BY id DESC LIMIT 1 that could read a few rows of the primary key sorts every match for each outer row.

Promise: docs/plans.md (an index supplies the order, and LIMIT ends the scan).
Cause: PlanFirstStep and ConsiderHashingCorrelatedInput (planner/join_planner.cc) prefer a hash table although the scan has the order of the
LIMIT.
--control replaces the equality by a range, which no hash table serves.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

CONDITION = "e.currency BETWEEN p.currency AND p.currency" if IS_CONTROL else "e.currency = p.currency"
STATEMENTS = [
    f"""SELECT sum((SELECT e.id FROM rates e LEFT JOIN sources s ON s.id = e.source WHERE {CONDITION} ORDER BY e.id DESC LIMIT 1))
        FROM payments p""",
    f"""INSERT INTO conversions (rate_id)
        SELECT (SELECT e.id FROM rates e WHERE {CONDITION} AND e.created < now() ORDER BY e.id DESC LIMIT 1) FROM payments p""",
    f"SELECT sum((SELECT e.id FROM rates e WHERE {CONDITION} ORDER BY e.id DESC LIMIT 1)) FROM payments p",
    f"""SELECT sum((SELECT e.id FROM (SELECT * FROM rates) e LEFT JOIN sources s ON s.id = e.source WHERE {CONDITION}
        ORDER BY e.id DESC LIMIT 1)) FROM payments p""",
    # A key that no row has needs the hash table.
    """SELECT sum((SELECT e.id FROM rates e LEFT JOIN sources s ON s.id = e.source WHERE e.currency = p.id ORDER BY e.id DESC LIMIT 1))
        FROM payments p""",
]

with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, """
        CREATE TABLE rates (id int PRIMARY KEY, currency int, source int, created timestamptz);
        INSERT INTO rates SELECT g, g % 3, g % 10, '2020-01-01' FROM generate_series(1, 100000) g;
        CREATE TABLE sources (id int PRIMARY KEY, name text);
        CREATE TABLE payments AS SELECT g AS id, g % 3 AS currency FROM generate_series(1, 3000) g;
        CREATE TABLE conversions (id serial PRIMARY KEY, rate_id int);
        SET statement_timeout = '10s'""")
    failures = [f"{statement=} {result=}" for statement in STATEMENTS if (result := session.execute(statement)).sqlstate]
report_failures(failures)
