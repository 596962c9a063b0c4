# flags: open
"""A DELETE of the rows with row_number() > 1 deletes every row of some partitions, including the first.

The window has peers, as in the usual removal of duplicates. PostgreSQL and release 0.3.0 rank them in one order during the
statement, so one row of each partition remains. TallyDB changes that order while the statement runs. For the same reason,
one join returns two different rows of rank 1 for one key. No single result of the subquery explains either outcome.

Promises: S1, S4, S5.
Cause: analyzer/properties.cc, CanPushCondition now pushes a correlated or join condition below a window, so the window is
computed again for each outer row. planner/join_planner.cc, ConsiderHashingCorrelatedInput and AddHashAlternative, give its
table an adaptive lookup, which changes from the order of an index to that of a hash table after some lookups.
--control orders each partition by the primary key, so that it has no peers.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

RANKED_PAYMENTS = f"""(SELECT id, reference, row_number() OVER (PARTITION BY reference, amount {'ORDER BY id' if IS_CONTROL else ''})
                       AS rank FROM payments)"""

with TallyServer(24610) as server:
    session = Session(server.dsn)
    execute_checked(session, """
        CREATE TABLE payments (id int PRIMARY KEY, reference int, amount int, created timestamp);
        CREATE INDEX ON payments (reference, created DESC);
        INSERT INTO payments SELECT g, g % 1000, 5, timestamp '2024-01-01' + g * interval '1 s' FROM generate_series(0, 1999) g""")
    failures = []
    execute_checked(session, f"""DELETE FROM payments p WHERE EXISTS (
        SELECT FROM {RANKED_PAYMENTS} r WHERE r.reference = p.reference AND r.id = p.id AND r.rank > 1)""")
    [counts] = execute_checked(session, "SELECT count(*), count(DISTINCT reference) FROM payments")
    if counts != ("1000", "1000"):
        failures.append(f"(row_count, reference_count) after the DELETE: expected=('1000', '1000') actual={counts}")

    execute_checked(session, """TRUNCATE payments;
        INSERT INTO payments SELECT g, g / 2, 5, timestamp '2024-01-01' + g * interval '1 s' FROM generate_series(0, 19999) g""")
    [(first_row_count,)] = execute_checked(session, f"""
        SELECT count(DISTINCT r.id) FROM unnest(ARRAY(SELECT id % 1000 FROM payments)) item (reference)
            JOIN {RANKED_PAYMENTS} r USING (reference) WHERE r.rank = 1""")
    if first_row_count != "1000":
        failures.append(f"a join finds {first_row_count} rows of rank 1 in 1000 partitions")
report_failures(failures)
