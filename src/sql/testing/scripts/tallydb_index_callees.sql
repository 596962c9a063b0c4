-- An index follows replacements of the functions that its function calls. PostgreSQL never rebuilds one.
CREATE SCHEMA first; CREATE SCHEMA second; CREATE SCHEMA library;
CREATE FUNCTION library.add_offset(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 1';
CREATE FUNCTION second.add_offset(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 50';
SET search_path = first, library;
CREATE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN Add_Offset /* */ ($1); END $$;
CREATE TABLE accounts AS SELECT generate_series(1, 500) AS id;
CREATE UNIQUE INDEX codes ON accounts (make_code(id));
CREATE VIEW lookup AS SELECT id FROM accounts WHERE make_code(id) = 100;
@other
SET search_path = first, library;
CREATE OR REPLACE FUNCTION library.add_offset(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 2';
@writer
SET search_path = first, library;
TABLE lookup;
> 98
ALTER TABLE accounts ADD PRIMARY KEY (id);
-- A replacement that would duplicate a key fails.
CREATE OR REPLACE FUNCTION library.add_offset(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0';
> ERROR 23505
BEGIN; CREATE OR REPLACE FUNCTION library.add_offset(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 3';
TABLE lookup;
> 97
ROLLBACK;
TABLE lookup;
> 98
-- An open statement would write the entries to the replaced index.
BEGIN; DECLARE rows CURSOR FOR TABLE accounts;
CREATE OR REPLACE FUNCTION library.add_offset(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 9';
> ERROR 55006
ROLLBACK;
-- A missing callee is not taken from another schema.
DROP FUNCTION library.add_offset;
INSERT INTO accounts VALUES (501);
> ERROR 42883
-- The intermediate states of a transaction change no entry, and writes work after its last step.
BEGIN;
CREATE FUNCTION add_offset(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::code + (TABLE offsets); END';
CREATE DOMAIN code AS int;
CREATE VIEW offsets AS SELECT 2;
INSERT INTO accounts VALUES (502);
COMMIT;
TABLE lookup;
> 98
INSERT INTO accounts VALUES (500);
> ERROR 23505
INSERT INTO accounts VALUES (501);
DELETE FROM accounts WHERE id = 1;
-- A SET clause applies to the callees, and dynamic SQL has callees too.
ALTER FUNCTION make_code SET search_path = second;
TABLE lookup;
> 50
CREATE FUNCTION second."Get Offset"() RETURNS int STABLE LANGUAGE sql AS 'SELECT 7';
CREATE OR REPLACE FUNCTION second.add_offset(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$ DECLARE amount int; BEGIN EXECUTE 'SELECT "Get Offset"()' INTO amount; RETURN $1 + amount; END $$;
CREATE OR REPLACE FUNCTION second."Get Offset"() RETURNS int STABLE LANGUAGE sql AS 'SELECT 8';
TABLE lookup;
> 92
