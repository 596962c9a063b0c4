-- Outside a comparison, each evaluation checked a stored array literal against the current constraints of its domain.
CREATE DOMAIN tag AS varchar(5) CHECK (VALUE <> '');
CREATE TABLE payees (tags tag[]);
CREATE INDEX ON payees ((tags || '{old}'));
ALTER DOMAIN tag ADD CHECK (VALUE <> 'old') NOT VALID;
INSERT INTO payees VALUES ('{new}');
-- expected: INSERT 0 1
