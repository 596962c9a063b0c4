-- analyzer/statement_builder.cc CoerceRepresentation treats the default as a query for existing rows, and as a stored definition for new ones.
CREATE TABLE holds AS SELECT 1 AS id;
ALTER TABLE holds ADD duration interval DEFAULT '30'::text::interval day;
INSERT INTO holds VALUES (2);
SELECT count(DISTINCT duration) FROM holds;
-- expected: SELECT 1 [('1',)]
-- actual: SELECT 1 [('2',)]
