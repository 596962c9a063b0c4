"""A foreign key to a unique index of a partitioned table accepts a child without a parent, and refuses one with a parent.

READ COMMITTED, default settings, single-row transactions from pgbench.
1. Some clients give a card its next number; others insert a charge for the card's current number. A committed charge prevents every
   later change of that number (NO ACTION), so each charge must find its card. Some do not.
2. Some clients change only the primary key of a card. An insertion of a charge for its unchanged number fails with 23503.

Cause: a partitioned table has no direct lookup (PlanRowLocks), so the parent lookup is a TableScan with ReadScope::kLatest. It reads
the index entry and the row with two Get calls, each of the newest view (TableScan::ProduceIndexedRow, src/sql/executor/operators/table_scan.cc).
After a commit between them, the row has another key, which nothing tests, because LockLatestRow finds the row unchanged; or the row is
absent, and the query is not restarted.

--control uses a table without partitions. --postgresql runs the load on PostgreSQL 15.
"""
import subprocess
import tempfile
import time

from audit_support import check_equal, execute_sql, exit_with_result
from constraints_support import IS_CONTROL, open_server

TIMEOUT_SECONDS = 45
PARTITIONS = "PARTITION BY LIST (region); CREATE TABLE cards_1 PARTITION OF cards FOR VALUES IN (1)"

with open_server(node_count=1) as server, tempfile.NamedTemporaryFile("w") as script:
    connection = server.connect()
    execute_sql(connection, f"""
        CREATE TABLE cards (region int, id int, number int, PRIMARY KEY (region, id), UNIQUE (region, number)) {'' if IS_CONTROL else PARTITIONS};
        INSERT INTO cards VALUES (1, 0, 1), (1, 1, 0);
        CREATE TABLE charges (client int PRIMARY KEY, region int, number int, FOREIGN KEY (region, number) REFERENCES cards (region, number));
        CREATE TABLE anomalies (kind text);
        CREATE PROCEDURE run_step(client_id int) LANGUAGE plpgsql AS $$
        DECLARE card_number int = CASE client_id % 2 WHEN 0 THEN (SELECT number FROM cards WHERE region = 1 AND id = 0) ELSE 0 END;
        BEGIN
          BEGIN
            CASE client_id
              WHEN 0 THEN UPDATE cards SET number = number + 1 WHERE region = 1 AND id = 0; RETURN;
              WHEN 1 THEN UPDATE cards SET id = id + 1 WHERE region = 1 AND number = 0; RETURN;
              ELSE INSERT INTO charges VALUES (client_id, 1, card_number);
            END CASE;
          EXCEPTION WHEN foreign_key_violation THEN
            INSERT INTO anomalies SELECT 'refusal' WHERE card_number = 0;
            RETURN;
          END;
          COMMIT;
          INSERT INTO anomalies SELECT 'orphan' FROM charges WHERE client = client_id AND number NOT IN (SELECT number FROM cards);
          DELETE FROM charges WHERE client = client_id;
        END $$""")
    script.write("CALL run_step(:client_id)\n")
    script.flush()
    deadline, counts = time.monotonic() + TIMEOUT_SECONDS, {}
    while time.monotonic() < deadline and len(counts) < 2:
        subprocess.run(["pgbench", "-n", "-Mprepared", "-c8", "-j2", "-T5", "-f", script.name, server.dsn], check=True, capture_output=True)
        counts = dict(execute_sql(connection, "SELECT kind, count(*) FROM anomalies GROUP BY 1"))
    check_equal("committed charges without a card", counts.get("orphan", 0), 0)
    check_equal("23503 errors for a card that always exists", counts.get("refusal", 0), 0)
exit_with_result()
