-- Each use of this default checked its array literal against the current constraints. PostgreSQL checks it only in DDL.
CREATE DOMAIN tag AS text CHECK (VALUE <> '');
CREATE TABLE payees (tags tag[] DEFAULT '{old}');
ALTER DOMAIN tag ADD CHECK (VALUE <> 'old') NOT VALID;
INSERT INTO payees DEFAULT VALUES;
-- expected: INSERT 0 1
ALTER TABLE payees ALTER tags SET DEFAULT '{old}';
-- expected: ERROR 23514
