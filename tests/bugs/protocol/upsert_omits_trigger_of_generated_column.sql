-- In PostgreSQL 15, ON CONFLICT and MERGE update every generated column, even if they assign none of its inputs.
CREATE TABLE payments (id int PRIMARY KEY, amount int, net int GENERATED ALWAYS AS (amount - 1) STORED) PARTITION BY LIST (id);
CREATE TABLE all_payments PARTITION OF payments DEFAULT;
CREATE TABLE refunds (LIKE payments INCLUDING ALL);
CREATE TABLE calls (level text);
CREATE FUNCTION record_call() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO calls VALUES (TG_LEVEL); RETURN NULL; END $$;
CREATE TRIGGER record_row AFTER UPDATE OF net ON payments FOR EACH ROW EXECUTE FUNCTION record_call();
CREATE TRIGGER record_statement AFTER UPDATE OF net ON payments EXECUTE FUNCTION record_call();
CREATE TRIGGER record_statement AFTER UPDATE OF net ON refunds EXECUTE FUNCTION record_call();
INSERT INTO payments VALUES (1, 100); INSERT INTO refunds VALUES (1, 100);
INSERT INTO payments VALUES (1, 100) ON CONFLICT (id) DO UPDATE SET id = 2;
DELETE FROM calls RETURNING level;
-- expected: DELETE 2 [('ROW',), ('STATEMENT',)]
MERGE INTO payments USING (SELECT) source ON true WHEN MATCHED THEN UPDATE SET id = 3;
DELETE FROM calls RETURNING level;
-- expected: DELETE 1 [('ROW',)]
MERGE INTO refunds USING (SELECT) source ON true WHEN MATCHED THEN UPDATE SET id = 3;
UPDATE payments SET id = 4; UPDATE refunds SET id = 4;
DELETE FROM calls RETURNING level;
-- expected: DELETE 1 [('STATEMENT',)]
