-- planner/constant_folding.cc InlineCall keeps a call whose body uses every argument, so its field is not folded.
CREATE TYPE pair AS (a int, b bigint);
CREATE FUNCTION make_pair(a int, b int) RETURNS pair LANGUAGE sql AS 'SELECT ROW(a, b)::pair';
CREATE FUNCTION make_uncast_pair(a int, b int) RETURNS pair LANGUAGE sql AS 'SELECT ROW(a, b)';
SELECT (make_pair(2, generate_series(1, 3))).a;
-- expected: SELECT 1 [('2',)]
SELECT (make_uncast_pair(2, generate_series(1, 3))).a;
-- expected: SELECT 1 [('2',)]
SELECT (make_pair(2, generate_series(1, 2))).*;
-- expected: SELECT 2 [('2', '1'), ('2', '2')]
SELECT make_uncast_pair(2, generate_series(1, 2));
-- expected: SELECT 2 [('(2,1)',), ('(2,2)',)]
