-- ddl/index_statements.cc (RebuildIndexesOfRoutine) searches the bodies of callers, but not their parameter defaults.
CREATE FUNCTION get_bucket_size() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 10';
CREATE FUNCTION get_bucket(amount int, size int DEFAULT get_bucket_size()) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT amount / size';
CREATE TABLE payments (amount int);
CREATE INDEX ON payments (get_bucket(amount));
INSERT INTO payments VALUES (100);
CREATE OR REPLACE FUNCTION get_bucket_size() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 20';
DELETE FROM payments;
SELECT * FROM payments WHERE get_bucket(amount) = 10;
-- expected: SELECT 0
-- actual: ERROR XX002
DROP FUNCTION get_bucket_size CASCADE;
