-- case: stored_nullif_keeps_one_type
CREATE TABLE invoices (due_date) AS VALUES (date '2020-02-01');
CREATE UNIQUE INDEX ON invoices (nullif(due_date, timestamp '1970-01-01'));
CREATE MATERIALIZED VIEW deadlines AS SELECT nullif(due_date, timestamp '1970-01-01') AS deadline FROM invoices;
SELECT count(*) FROM invoices, deadlines WHERE nullif(due_date, timestamp '1970-01-01') = '2020-02-01' AND deadline = '2020-02-01';
-- expected: SELECT 1 [('1',)]

-- case: stored_nullif_converts_date
-- AnalyzeNullIf keeps the type that earlier releases stored.
CREATE VIEW deadlines AS SELECT nullif(date '2020-02-01', timestamp '1970-01-01') AS deadline;
SELECT deadline FROM deadlines;
-- expected: SELECT 1 [('2020-02-01',)]
-- actual: SELECT 1 [('2020-02-01 00:00:00',)]

-- case: default_nullif_converts_date
-- AnalyzeNullIf keeps the type that earlier releases stored.
CREATE TABLE reminders (deadline text DEFAULT nullif(date '2020-02-01', timestamp '1970-01-01'));
INSERT INTO reminders DEFAULT VALUES RETURNING deadline;
-- expected: INSERT 0 1 [('2020-02-01',)]
-- actual: INSERT 0 1 [('2020-02-01 00:00:00',)]
