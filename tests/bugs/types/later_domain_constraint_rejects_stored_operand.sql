-- A stored condition checked its array literal against the current constraints of the domain, so every write failed.
CREATE DOMAIN tag AS varchar(5) CHECK (VALUE <> '');
CREATE TABLE payees (id int, tags tag[] CHECK (NOT tags @> '{old,new}'));
CREATE UNIQUE INDEX ON payees (id) WHERE tags @> '{old}';
CREATE INDEX ON payees (id) WHERE tags <> '{old}'::tag[];
CREATE VIEW old_payees AS SELECT id FROM payees WHERE tags && '{old}';
INSERT INTO payees VALUES (1, '{old}');
ALTER DOMAIN tag ADD CHECK (VALUE <> 'old') NOT VALID;
INSERT INTO payees VALUES (1, '{new}');
-- expected: INSERT 0 1
TABLE old_payees;
-- expected: SELECT 1 [('1',)]
UPDATE payees SET tags = '{new}';
-- expected: UPDATE 2
INSERT INTO payees VALUES (2, '{old}');
-- expected: ERROR 23514
SELECT id FROM payees WHERE tags @> '{old}';
-- expected: ERROR 23514
CREATE INDEX ON payees (id) WHERE tags @> '{old}';
-- expected: ERROR 23514
