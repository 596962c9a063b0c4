-- deparser/dependencies.cc records no dependency for the operators of pg_trgm. The table then refuses every write.
CREATE EXTENSION pg_trgm;
CREATE TABLE merchants (name text CHECK (NOT name % 'blocked'));
DROP EXTENSION pg_trgm;
-- expected: ERROR 2BP01
-- actual: DROP EXTENSION
INSERT INTO merchants VALUES ('bakery');
-- expected: INSERT 0 1
-- actual: ERROR 42883
DROP EXTENSION IF EXISTS pg_trgm CASCADE;
