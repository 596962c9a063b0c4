-- AnalyzeNullIf keeps the type that earlier releases stored.
CREATE VIEW deadlines AS SELECT nullif(date '2020-02-01', timestamp '1970-01-01') AS deadline;
SELECT deadline FROM deadlines;
-- expected: SELECT 1 [('2020-02-01',)]
