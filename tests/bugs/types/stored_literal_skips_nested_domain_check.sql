-- analyzer/statement_builder.cc omits EvaluateLiteralCheck if UsesDefinitionConversions is true.
CREATE DOMAIN quantity AS int CHECK (VALUE > 0);
CREATE TYPE item AS (id int, quantity quantity);
CREATE TABLE orders (quantities quantity[], item item);
ALTER TABLE orders ALTER quantities SET DEFAULT '{0}';
-- expected: ERROR 23514
ALTER TABLE orders ALTER item SET DEFAULT '(1,0)';
-- expected: ERROR 23514
CREATE VIEW empty_orders AS SELECT '{0}'::quantity[] AS quantities;
-- expected: ERROR 23514
