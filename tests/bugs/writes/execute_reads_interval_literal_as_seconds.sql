-- session/statement_cache.cc FindOrParseTemplate replaces the literals of a simple-protocol EXECUTE by parameters, but only
-- SimpleQueryRunner::BindQuery restores them. executor/index_builds/table_operations.cc EvaluateStandaloneExpression ignores
-- distinguishes_literals, so '30'::interval day is 30 seconds, truncated to 0 days. INTERVAL '30' DAY is right.
CREATE TABLE payments (id int PRIMARY KEY, created_at timestamptz);
INSERT INTO payments VALUES (1, now() - INTERVAL '90' DAY), (2, now() - INTERVAL '2' DAY), (3, now() - INTERVAL '1' HOUR);
PREPARE purge_payments (interval) AS DELETE FROM payments WHERE created_at < now() - $1;
EXECUTE purge_payments('30'::interval day);
-- expected: DELETE 1
-- actual: DELETE 3
