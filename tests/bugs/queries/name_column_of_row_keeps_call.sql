-- planner/constant_folding.cc FindConstructorField selects a name field only if it is a literal or a parameter.
CREATE TYPE entry AS (code name, number int);
CREATE TABLE codes AS SELECT 'a'::name AS code;
SELECT (ROW(code, generate_series(1, 2))::entry).code FROM codes;
-- expected: SELECT 1 [('a',)]
-- actual: SELECT 2 [('a',), ('a',)]
SELECT (ROW(code, generate_series(1, 2))::entry).code FROM (SELECT code FROM codes OFFSET 0) c;
-- expected: SELECT 1 [('a',)]
-- A name that is converted from text has the default collation, also as a column of a subquery.
CREATE TABLE labels AS SELECT 'a'::text AS label;
SELECT (ROW(code, generate_series(1, 2))::entry).code FROM (SELECT label::name AS code FROM labels OFFSET 0) c;
-- expected: SELECT 2 [('a',), ('a',)]
SELECT (ROW((label COLLATE "C")::name, generate_series(1, 2))::entry).code FROM labels;
-- expected: SELECT 1 [('a',)]
