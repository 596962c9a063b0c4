-- PostgreSQL folds a strict operator with a NULL constant, and the set-returning call disappears with it.
SELECT (NULL::jsonb)[generate_series(1, 3)];
-- expected: SELECT 3 [(None,), (None,), (None,)]
SELECT NULL::int + generate_series(1, 3);
-- expected: SELECT 1 [(None,)]
