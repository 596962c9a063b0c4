-- ddl/concurrent_index.cc (HasIndexDependents) omits regclass constants. With one in a default or check, writes fail too.
CREATE TABLE payments (amount int);
CREATE INDEX payments_amount ON payments (amount);
CREATE VIEW index_sizes AS SELECT pg_relation_size('payments_amount') >= 0 AS has_size;
DROP INDEX CONCURRENTLY payments_amount;
-- expected: ERROR 2BP01
-- actual: DROP INDEX
SELECT * FROM index_sizes;
-- expected: SELECT 1 [('t',)]
-- actual: ERROR 42P01
DROP VIEW index_sizes;
