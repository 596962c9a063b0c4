"""Statement triggers keep the total of a partitioned table. An upsert with MERGE moves a row to another
partition. The row is in the transition table of INSERT, and its old version is in none, so it counts twice.

Cause: AssignMovedRowTransitions (src/sql/analyzer/trigger_rules.cc) and Modify (src/sql/executor/writes/modify.cc)
copy this defect of PostgreSQL 15.18. Release 0.2.0 has the right total. --control does not move the row.
"""
import sys

from audit_support import check_equal, exit_with_result
from servers import Session, TallyServer

STATE = "open" if "--control" in sys.argv else "settled"
SETUP = """CREATE TABLE payments (id int, state text, amount int) PARTITION BY LIST (state);
    CREATE TABLE open_payments PARTITION OF payments FOR VALUES IN ('open');
    CREATE TABLE other_payments PARTITION OF payments DEFAULT;
    CREATE TABLE totals AS SELECT 0 AS total;
    CREATE FUNCTION update_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        UPDATE totals SET total = total + TG_ARGV[0]::int * (SELECT coalesce(sum(amount), 0) FROM changed);
        RETURN NULL; END $$;""" + "".join(
    f"""CREATE TRIGGER {event}_{version} AFTER {event} ON payments REFERENCING {version} TABLE changed
        EXECUTE FUNCTION update_total('{1 if version == "new" else -1}');"""
    for event, version in [("insert", "new"), ("update", "new"), ("update", "old"), ("delete", "old")])

with TallyServer(24501) as server:
    result = Session(server.dsn).execute(f"""{SETUP} INSERT INTO payments VALUES (1, 'open', 100);
        MERGE INTO payments p USING (VALUES (1, '{STATE}', 100)) s (id, state, amount) ON p.id = s.id
            WHEN MATCHED THEN UPDATE SET state = s.state
            WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.state, s.amount);
        SELECT total, (SELECT sum(amount) FROM payments) FROM totals""")
    assert not result.sqlstate, result
    check_equal("the total and the sum of the payments", result.rows, [("100", "100")])
exit_with_result()
