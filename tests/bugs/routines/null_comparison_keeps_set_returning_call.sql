-- planner/constant_folding.cc, IsOperatorCall: a comparison can also stand for IN, which PostgreSQL does not fold.
SELECT NULL::int = generate_series(1, 3);
-- expected: SELECT 1 [(None,)]
