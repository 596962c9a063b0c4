-- flags: open
-- planner/constant_folding.cc FindConstructorField selects a name field only if it is a literal or a parameter.
CREATE TYPE entry AS (code name, number int);
CREATE TABLE codes AS SELECT 'a'::name AS code;
SELECT (ROW(code, generate_series(1, 2))::entry).code FROM codes;
-- expected: SELECT 1 [('a',)]
-- actual: SELECT 2 [('a',), ('a',)]
