-- flags: open long
-- Each use of a parameter's default checks its array literal against the current constraints. PostgreSQL checks it only in DDL.
CREATE DOMAIN tag AS text CHECK (VALUE <> '');
CREATE FUNCTION count_tags(tags tag[] DEFAULT '{old}') RETURNS int LANGUAGE sql AS 'SELECT cardinality(tags)';
ALTER DOMAIN tag ADD CHECK (VALUE <> 'old') NOT VALID;
SELECT count_tags();
-- expected: SELECT 1 [('1',)]
-- actual: ERROR 23514
