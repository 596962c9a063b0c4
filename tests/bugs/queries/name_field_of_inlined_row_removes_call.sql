-- planner/constant_folding.cc HasFieldCollation accepts a name that is converted from text, which has the default collation in PostgreSQL.
CREATE TYPE entry AS (code name, number int);
CREATE TABLE codes AS SELECT 'a'::text AS code;
CREATE FUNCTION make_entry(code text, number int) RETURNS entry LANGUAGE sql AS 'SELECT ROW(code, number)';
SELECT (make_entry(code, generate_series(1, 2))).number FROM codes;
-- expected: SELECT 2 [('1',), ('2',)]
SELECT (make_entry(code, generate_series(1, 2))).code FROM codes;
-- expected: SELECT 2 [('a',), ('a',)]
-- actual: SELECT 1 [('a',)]
