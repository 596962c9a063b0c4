-- Each read of this view checked its array literal against the current constraints. PostgreSQL checks it only in DDL.
CREATE DOMAIN tag AS text CHECK (VALUE <> '');
CREATE VIEW default_tags AS SELECT '{old}'::tag[] AS tags;
CREATE MATERIALIZED VIEW stored_tags AS SELECT cardinality('{old}'::tag[]);
ALTER DOMAIN tag ADD CHECK (VALUE <> 'old') NOT VALID;
SELECT tags FROM default_tags;
-- expected: SELECT 1 [('{old}',)]
REFRESH MATERIALIZED VIEW stored_tags;
CREATE VIEW new_tags AS SELECT '{old}'::tag[] AS tags;
-- expected: ERROR 23514
