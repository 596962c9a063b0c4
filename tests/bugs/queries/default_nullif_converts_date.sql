-- AnalyzeNullIf keeps the type that earlier releases stored.
CREATE TABLE reminders (deadline text DEFAULT nullif(date '2020-02-01', timestamp '1970-01-01'));
INSERT INTO reminders DEFAULT VALUES RETURNING deadline;
-- expected: INSERT 0 1 [('2020-02-01',)]
