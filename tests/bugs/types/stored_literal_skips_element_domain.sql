-- analyzer/user_type_coercion.cc UnifyPolymorphicArguments does not apply the domain to a literal of a stored definition.
CREATE DOMAIN amount AS numeric(18, 2);
CREATE TABLE plans AS SELECT 1 AS id;
ALTER TABLE plans ADD fees numeric[] DEFAULT '{1}'::amount[] || '{2.222}';
SELECT fees FROM plans;
-- expected: SELECT 1 [('{1.00,2.22}',)]
-- actual: SELECT 1 [('{1.00,2.222}',)]
