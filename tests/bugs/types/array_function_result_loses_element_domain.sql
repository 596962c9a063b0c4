-- The result of the inner call has the type numeric[], so the outer call does not apply the domain.
CREATE DOMAIN amount AS numeric(18, 2);
CREATE TABLE plans AS SELECT '{}'::amount[] AS fees;
SELECT array_append(array_append(fees, '1.11'), '2.222') FROM plans;
-- expected: SELECT 1 [('{1.11,2.22}',)]
-- actual: SELECT 1 [('{1.11,2.222}',)]
