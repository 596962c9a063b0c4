-- flags: open long
-- Each use of a table's CHECK checks its array literal against the current constraints. PostgreSQL checks it only in DDL.
CREATE DOMAIN tag AS text CHECK (VALUE <> '');
CREATE TABLE payees (id int CHECK (id > cardinality('{old}'::tag[])));
ALTER DOMAIN tag ADD CHECK (VALUE <> 'old') NOT VALID;
INSERT INTO payees VALUES (2);
-- expected: INSERT 0 1
-- actual: ERROR 23514
