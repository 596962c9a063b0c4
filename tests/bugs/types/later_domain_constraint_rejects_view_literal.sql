-- flags: open
-- Each read of this view checks its array literal against the current constraints. PostgreSQL checks it only in DDL.
CREATE DOMAIN tag AS text CHECK (VALUE <> '');
CREATE VIEW default_tags AS SELECT '{old}'::tag[] AS tags;
ALTER DOMAIN tag ADD CHECK (VALUE <> 'old') NOT VALID;
SELECT tags FROM default_tags;
-- expected: SELECT 1 [('{old}',)]
-- actual: ERROR 23514
