-- The common type of the two arrays is numeric[]. PostgreSQL selects the first one, amount[].
CREATE DOMAIN amount AS numeric(18, 2);
CREATE TABLE plans AS SELECT NULL::amount[] AS fees, '{1.234}'::numeric[] AS default_fees;
SELECT coalesce(fees, default_fees) FROM plans;
-- expected: SELECT 1 [('{1.23}',)]
-- actual: SELECT 1 [('{1.234}',)]
