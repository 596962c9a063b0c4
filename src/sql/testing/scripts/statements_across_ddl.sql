-- A cursor over a system table does not see later DDL.
BEGIN;
DECLARE names CURSOR FOR SELECT count(*) FROM pg_class WHERE relname = 'payments';
CREATE TABLE payments (id int);
FETCH names;
> 0
SELECT count(*) FROM pg_class WHERE relname = 'payments';
> 1
COMMIT;

-- Only DDL on a table of a prepared statement makes it read its literals again.
INSERT INTO payments VALUES (1);
SET TimeZone = 'UTC';
PREPARE read_cutoff AS SELECT timestamptz '2024-01-01 00:00' FROM payments;
SET TimeZone = 'Asia/Tokyo';
CREATE TABLE unrelated (id int);
EXECUTE read_cutoff;
> 2024-01-01 09:00:00+09
ALTER TABLE payments ADD amount int;
EXECUTE read_cutoff;
> 2024-01-01 00:00:00+09
