CREATE TABLE invoices (due_date) AS VALUES (date '2020-02-01');
CREATE UNIQUE INDEX ON invoices (nullif(due_date, timestamp '1970-01-01'));
CREATE MATERIALIZED VIEW deadlines AS SELECT nullif(due_date, timestamp '1970-01-01') AS deadline FROM invoices;
SELECT count(*) FROM invoices, deadlines WHERE nullif(due_date, timestamp '1970-01-01') = '2020-02-01' AND deadline = '2020-02-01';
-- expected: SELECT 1 [('1',)]
