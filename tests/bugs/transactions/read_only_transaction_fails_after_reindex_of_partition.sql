-- executor/operators/partition_scan.cc (CreateInput) refuses an index that is newer than the snapshot; a plain table is planned
-- again without it. partitioning.md allows 40001 only after a truncation, a rewrite or an attachment.
CREATE TABLE postings (day int, account int) PARTITION BY LIST (day);
CREATE TABLE postings_1 PARTITION OF postings FOR VALUES IN (1);
CREATE INDEX ON postings (account);
INSERT INTO postings VALUES (1, 1);
/* session 2 */ BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY; SELECT 1;
REINDEX TABLE postings_1;
/* session 2 */ SELECT day FROM postings WHERE account = 1;
-- expected: SELECT 1 [('1',)]
