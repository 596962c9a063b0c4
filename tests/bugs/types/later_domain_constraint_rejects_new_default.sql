-- A default or view was marked as checked only if the domain already had a constraint, and ALTER COLUMN TYPE of another column removed the mark.
CREATE DOMAIN tag AS text;
CREATE TABLE payees (tags tag[] DEFAULT '{old}');
CREATE VIEW default_tags AS SELECT '{old}'::tag[] AS tags;
ALTER DOMAIN tag ADD CHECK (VALUE <> 'old') NOT VALID;
INSERT INTO payees DEFAULT VALUES;
-- expected: INSERT 0 1
SELECT tags FROM default_tags;
-- expected: SELECT 1 [('{old}',)]
CREATE DOMAIN label AS text CHECK (VALUE <> '');
CREATE TABLE payers (id int, labels label[] DEFAULT '{old}');
ALTER TABLE payers ALTER id TYPE bigint;
ALTER DOMAIN label ADD CHECK (VALUE <> 'old') NOT VALID;
INSERT INTO payers DEFAULT VALUES;
-- expected: INSERT 0 1
