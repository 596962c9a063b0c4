-- A migration above READ COMMITTED gets 40001 from its next read of a partitioned table, without any other session.
-- Every retry fails in the same way. Release 0.3.0 ran it. Promises: S1, S92, S17.
-- Cause: executor/operators/partition_scan.cc, CreateInput. The partition's new index has is_newer_than_snapshot, but the
-- primary key of the partitioned table, which adopts that index, does not. So the plan uses a key that the scan refuses.
CREATE TABLE payments (id int NOT NULL, day int NOT NULL, amount int) PARTITION BY LIST (day);
CREATE TABLE payments_1 PARTITION OF payments FOR VALUES IN (1);
INSERT INTO payments SELECT g, 1, g FROM generate_series(1, 2000) g;
BEGIN ISOLATION LEVEL REPEATABLE READ;
CREATE UNIQUE INDEX payments_1_key ON payments_1 (id, day);
ALTER TABLE payments_1 ADD PRIMARY KEY USING INDEX payments_1_key;
ALTER TABLE payments ADD PRIMARY KEY (id, day);
UPDATE payments SET amount = 0 WHERE id = 5;
-- expected: UPDATE 1
ROLLBACK;
