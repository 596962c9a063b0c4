-- analyzer/user_type_coercion.cc SelectDomainArrayType keeps the common type of release 0.2.0 in a stored definition.
CREATE DOMAIN amount AS numeric(18, 2);
CREATE TABLE plans AS SELECT NULL::amount[] AS fees, '{1.234}'::numeric[] AS default_fees;
CREATE VIEW effective_fees AS SELECT coalesce(fees, default_fees) FROM plans;
TABLE effective_fees;
-- expected: SELECT 1 [('{1.23}',)]
