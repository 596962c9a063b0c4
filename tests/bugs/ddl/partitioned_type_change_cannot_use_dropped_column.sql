-- On a table with partitions, USING cannot read a column that the same ALTER TABLE drops. A plain table accepts it.
-- Promises: S1, S13 ("Any type change works on a partitioned table").
-- Cause: ddl/type_editor.cc, SetTypes calls FinishStatement, which forgets the original definitions that
-- TableRewriter::GetTableWithDroppedColumns needs.
CREATE TABLE payments (day int, amount int, fee int) PARTITION BY LIST (day);
CREATE TABLE payments_1 PARTITION OF payments FOR VALUES IN (1);
INSERT INTO payments VALUES (1, 100, 7);
ALTER TABLE payments DROP fee, ALTER amount TYPE bigint USING amount + fee;
-- expected: ALTER TABLE
SELECT amount FROM payments;
-- expected: SELECT 1 [('107',)]
