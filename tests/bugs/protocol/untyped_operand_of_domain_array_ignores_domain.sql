-- analyzer/user_type_coercion.cc FindPolymorphicType replaces the element's domain by its base type if a call has two polymorphic
-- arguments, and SelectCommonValueType keeps the array's descriptor without its modifier.
CREATE DOMAIN amount AS numeric(18, 2);
CREATE TABLE plans (id int PRIMARY KEY, fees amount[]);
INSERT INTO plans VALUES (1, '{7.125}'), (2, NULL);
SELECT fees = '{7.125}', fees @> '{7.125}', array_remove(fees, '7.125'), fees || '{7.125}' FROM plans WHERE id = 1;
-- expected: SELECT 1 [('t', 't', '{}', '{7.13,7.13}')]
-- actual: SELECT 1 [('f', 'f', '{7.13}', '{7.13,7.125}')]
CREATE TABLE copied_plans AS SELECT id, coalesce(fees, '{1.234}') AS fees FROM plans;
SELECT fees, pg_typeof(fees) FROM copied_plans WHERE id = 2;
-- expected: SELECT 1 [('{1.23}', 'amount[]')]
-- actual: SELECT 1 [('{1.234}', 'amount[]')]
