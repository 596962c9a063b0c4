-- The hash lookup of an uncorrelated subquery with side effects does not depend on the iteration slot.
-- PostgreSQL's result could change with its plan, but postgresql-differences.md does not list this case.
WITH RECURSIVE schedule (number, id) AS (SELECT 1, gen_random_uuid() UNION ALL SELECT number + 1, fresh.id FROM schedule, (SELECT gen_random_uuid() AS id) fresh WHERE number < 5) SELECT count(DISTINCT id) FROM schedule;
-- expected: SELECT 1 [('5',)]
-- actual: SELECT 1 [('2',)]
