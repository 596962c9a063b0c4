-- analyzer/user_type_coercion.cc, UnifyPolymorphicArguments: a stored definition keeps the meaning that earlier releases gave it.
CREATE DOMAIN amount AS numeric(18, 2);
CREATE TABLE plans AS SELECT '{7.125}'::amount[] AS fees;
CREATE VIEW matches AS SELECT fees = '{7.125}' AS is_equal FROM plans;
TABLE matches;
-- expected: SELECT 1 [('t',)]
