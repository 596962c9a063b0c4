-- ddl/table_inheritance.cc (UpdatePartitions, InheritColumns) repeats only the difference between the old and the new
-- partitioned table, so SET DEFAULT, DROP DEFAULT and DROP NOT NULL miss a partition that differs from it.
CREATE TABLE fees (day int, rate int) PARTITION BY LIST (day);
CREATE TABLE fees_1 (day int, rate int NOT NULL DEFAULT 7);
ALTER TABLE fees ATTACH PARTITION fees_1 FOR VALUES IN (1);
ALTER TABLE fees ALTER rate DROP DEFAULT, ALTER rate DROP NOT NULL;
INSERT INTO fees_1 (day) VALUES (1) RETURNING rate;
-- expected: INSERT 0 1 [(None,)]
-- actual: INSERT 0 1 [('7',)]
INSERT INTO fees VALUES (1, NULL);
-- expected: INSERT 0 1
-- actual: ERROR 23502
