-- Statements that could run, and that PostgreSQL rejects.
CREATE TABLE codes (code varchar(4), CHECK (code <> '') NO INHERIT);
SELECT string_agg(DISTINCT code, ',' ORDER BY code) FROM codes;
> NULL
SELECT string_agg(DISTINCT code::text, ',' ORDER BY code) FROM codes;
> ERROR 42P10
SELECT string_agg(DISTINCT code, ',' ORDER BY code::text) FROM codes;
> ERROR 42P10
CREATE UNIQUE INDEX code_patterns ON codes (code varchar_pattern_ops);
ALTER TABLE codes ADD UNIQUE USING INDEX code_patterns;
> ERROR 42809
CREATE VIEW ascii_codes AS SELECT code COLLATE "C" FROM codes;
CREATE OR REPLACE VIEW ascii_codes AS SELECT code FROM codes;
> ERROR 42P16
BEGIN;
TRUNCATE codes;
SAVEPOINT after_truncation;
COPY codes FROM STDIN (FREEZE);
> ERROR 55000
ROLLBACK;
SELECT date_bin('1 hour', timestamp '294000-01-01', timestamp '4000-01-01 BC');
> ERROR 22008
SELECT to_regrole('a.b');
> ERROR 42602
CREATE PROCEDURE get_one(INOUT result int) LANGUAGE sql AS 'SELECT 1';
CREATE PROCEDURE call_get_one() LANGUAGE sql AS 'CALL get_one(0)';
> ERROR 0A000

CREATE TABLE entries (day int, CHECK (day > 0) NO INHERIT) PARTITION BY RANGE (day);
> ERROR 42P16
CREATE TABLE entries (day int) PARTITION BY RANGE (day);
CREATE INDEX entry_days ON entries (day);
DROP INDEX CONCURRENTLY entry_days;
> ERROR 0A000
CREATE TABLE first_entries PARTITION OF entries FOR VALUES FROM (0) TO (10);
CREATE TABLE other_entries PARTITION OF entries DEFAULT;
ALTER TABLE entries DETACH PARTITION first_entries CONCURRENTLY;
> ERROR 55000
DROP TABLE other_entries;
BEGIN;
ALTER TABLE entries DETACH PARTITION first_entries CONCURRENTLY;
> ERROR 25001
ROLLBACK;
ALTER TABLE entries DETACH PARTITION first_entries CONCURRENTLY;
INSERT INTO first_entries VALUES (10);
> ERROR 23514
