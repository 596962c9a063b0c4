-- flags: open
-- An update evaluates the key of each index whose column it assigns. PostgreSQL skips that in a heap-only update.
CREATE DOMAIN tag AS text CHECK (VALUE <> '');
CREATE TABLE payees AS SELECT 'old' AS label;
CREATE INDEX ON payees ((label::tag));
ALTER DOMAIN tag ADD CHECK (VALUE <> 'old') NOT VALID;
UPDATE payees SET label = label;
-- expected: UPDATE 1
-- actual: ERROR 23514
