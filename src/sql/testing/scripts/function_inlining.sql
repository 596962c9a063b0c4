-- An inlined SQL function evaluates a volatile argument where its body uses it.
CREATE SEQUENCE numbers;
CREATE FUNCTION get_first(a bigint, b bigint) RETURNS bigint LANGUAGE sql AS 'SELECT a';
CREATE FUNCTION replace_null(anyelement, anyelement) RETURNS anyelement IMMUTABLE LANGUAGE sql AS 'SELECT coalesce($1, $2)';
CREATE FUNCTION subtract_first(a bigint, b bigint) RETURNS int STRICT LANGUAGE sql AS 'SELECT subtract_first.b - a';
CREATE FUNCTION choose_number(a bigint, b bigint DEFAULT nextval('numbers')) RETURNS text LANGUAGE sql AS 'SELECT replace_null(a, b)';
SELECT get_first(0, nextval('numbers')), choose_number(0);
> 0|0
SELECT replace_null(n, nextval('numbers')) FROM (VALUES (10::bigint), (NULL), (20), (NULL)) v (n);
> 10
> 1
> 20
> 2
SELECT subtract_first(nextval('numbers'), nextval('numbers'));
> -1
CREATE TABLE entries (id bigint DEFAULT get_first(7, nextval('numbers')));
INSERT INTO entries DEFAULT VALUES;
UPDATE entries SET id = replace_null(id, nextval('numbers')) WHERE get_first(id, nextval('numbers')) = 7;
= UPDATE 1
CREATE TABLE imports (id int, number bigint DEFAULT get_first(7, nextval('numbers')));
COPY imports (id) FROM STDIN;
< 1
DO $$ DECLARE n bigint := 1; BEGIN n := replace_null(n, nextval('numbers')); END $$;
SELECT * FROM get_first(0, nextval('numbers'));
> 0
SELECT get_first(0, (SELECT nextval('numbers'))), currval('numbers');
> 0|4
-- These are not inlined, so each evaluates its argument once.
CREATE FUNCTION add_twice(a bigint) RETURNS bigint LANGUAGE sql AS 'SELECT a + a';
CREATE FUNCTION ignore_strictly(bigint) RETURNS int STRICT LANGUAGE sql AS 'SELECT 0';
CREATE FUNCTION ignore_as_owner(bigint) RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT 0';
CREATE FUNCTION read_entry(bigint) RETURNS bigint LANGUAGE sql AS 'SELECT (SELECT id FROM entries)';
CREATE FUNCTION test_clock(bigint) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT now() IS NULL';
CREATE FUNCTION count_rows(bigint) RETURNS bigint LANGUAGE sql AS 'SELECT count(*)';
CREATE FUNCTION expand_rows(bigint) RETURNS int LANGUAGE sql AS 'SELECT generate_series(1, 2)';
SELECT add_twice(nextval('numbers')), ignore_strictly(nextval('numbers')), ignore_as_owner(nextval('numbers')), read_entry(nextval('numbers')), test_clock(nextval('numbers')), count_rows(nextval('numbers')), expand_rows(nextval('numbers')), currval('numbers');
> 10|0|0|7|f|1|1|11
CREATE FUNCTION count_down(n int, b bigint) RETURNS bigint LANGUAGE sql AS 'SELECT CASE WHEN n > 0 THEN count_down(n - 1, b) ELSE 0 END';
SELECT count_down(3, nextval('numbers')), currval('numbers');
> 0|12
-- BETWEEN and IN repeat an operand of any size, NULLIF does not, and a list of parameters is evaluated whole.
CREATE SEQUENCE calls;
CREATE FUNCTION is_in_range(a bigint) RETURNS bool LANGUAGE sql AS 'SELECT a * 2 + 1 - 3 BETWEEN SYMMETRIC 100 AND -100';
CREATE FUNCTION is_above_bound(a bigint) RETURNS bool LANGUAGE sql AS 'SELECT 50 BETWEEN SYMMETRIC 0 AND a';
CREATE FUNCTION is_listed(a bigint, b bigint, c bigint) RETURNS bool LANGUAGE sql AS 'SELECT a IN (b, c)';
CREATE FUNCTION replace_zero(a bigint, b bigint) RETURNS bigint LANGUAGE sql AS 'SELECT coalesce(nullif(a, 0), b)';
SELECT is_in_range(nextval('calls')), is_in_range((SELECT nextval('calls'))), is_above_bound(nextval('calls')), currval('calls');
> t|t|f|3
SELECT is_listed(id, id + 0 * nextval('calls'), id + nextval('calls')), is_listed(nextval('calls'), id, id - 1), currval('calls') FROM entries;
> t|t|6
SELECT replace_zero(nextval('calls'), nextval('calls')), currval('calls');
> 7|7
-- A void result is NULL unless the function is inlined.
CREATE FUNCTION lock_account(int) RETURNS void LANGUAGE sql AS 'SELECT pg_advisory_xact_lock($1)';
CREATE FUNCTION discard_number() RETURNS void LANGUAGE sql AS 'SELECT 1';
SELECT lock_account(1) IS NULL, discard_number() IS NULL;
> f|t
-- A cached plan follows the definition and the privileges.
PREPARE get_number AS SELECT get_first(0, nextval('numbers'));
EXECUTE get_number;
> 0
CREATE OR REPLACE FUNCTION get_first(a bigint, b bigint) RETURNS bigint LANGUAGE sql AS 'SELECT replace_null(b, a)';
EXECUTE get_number;
> 13
CREATE ROLE inlining_caller;
GRANT USAGE ON SEQUENCE numbers TO inlining_caller;
REVOKE EXECUTE ON FUNCTION replace_null FROM PUBLIC;
GRANT INSERT ON imports TO inlining_caller;
SET ROLE inlining_caller;
COPY imports (id) FROM STDIN;
< 1
> ERROR 42501
EXECUTE get_number;
> ERROR 42501
DO $$ DECLARE n bigint := replace_null(1::bigint, nextval('numbers')); BEGIN END $$;
> ERROR 42501
