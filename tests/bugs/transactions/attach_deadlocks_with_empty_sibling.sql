-- ddl/stale_indexes.cc CheckPathReproducesSiblingEntries waits for an empty sibling while it has the lock of the default partition.
CREATE SCHEMA library;
CREATE FUNCTION library.add_offset(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
CREATE FUNCTION add_offset(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
CREATE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN add_offset($1); END';
CREATE TABLE accounts (id int) PARTITION BY RANGE (id);
CREATE INDEX ON accounts (make_code(id));
CREATE TABLE active PARTITION OF accounts FOR VALUES FROM (0) TO (10);
CREATE TABLE unassigned PARTITION OF accounts DEFAULT;
CREATE TABLE imported AS SELECT 10 AS id;
/* session 2 */ BEGIN; TRUNCATE active;
ALTER TABLE accounts ATTACH PARTITION imported FOR VALUES FROM (10) TO (20);
/* session 2 */ INSERT INTO accounts VALUES (99);
-- expected: INSERT 0 1
-- actual: ERROR 40P01
/* session 2 */ COMMIT;
