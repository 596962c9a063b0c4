-- A schema-qualified column stops at the innermost relation with that table name. The tables are in different FROM
-- clauses. A fix must also change BindNode in deparser/stored_expression.cc, which drops the schema of a column in a view.
CREATE SCHEMA archive;
CREATE TABLE transfers (id int);
CREATE TABLE archive.transfers (id int);
INSERT INTO transfers VALUES (1), (2);
INSERT INTO archive.transfers VALUES (1);
SELECT id FROM public.transfers WHERE NOT EXISTS (SELECT FROM archive.transfers WHERE archive.transfers.id = public.transfers.id);
-- expected: SELECT 1 [('2',)]
-- actual: ERROR 42P01
DROP SCHEMA archive CASCADE;
