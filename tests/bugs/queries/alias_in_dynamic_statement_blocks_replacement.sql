-- ddl/stale_indexes.cc CanLiteralCallFunction counts an alias at the end of a literal as an unqualified call.
CREATE SCHEMA tenant1;
CREATE SCHEMA tenant2;
CREATE FUNCTION tenant1.add_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
CREATE FUNCTION tenant2.add_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
CREATE FUNCTION tenant1.make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ DECLARE code int; BEGIN EXECUTE 'SELECT tenant1.add_fee($1) AS add_fee' INTO code USING $1; RETURN code; END $$;
CREATE TABLE tenant1.accounts AS SELECT 1 AS id;
CREATE UNIQUE INDEX ON tenant1.accounts (tenant1.make_code(id));
CREATE OR REPLACE FUNCTION tenant2.add_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 100';
-- expected: CREATE FUNCTION
-- actual: ERROR 55000
