-- An automatic rebuild uses the search_path of its session.
CREATE ROLE maintainer; CREATE ROLE ledger; GRANT ALL ON SCHEMA public TO maintainer, ledger;
-- The owner of a callee can change it without privileges on the table.
SET ROLE maintainer;
CREATE FUNCTION add_offset(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
SET ROLE ledger;
CREATE FUNCTION make_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  'BEGIN RETURN add_offset($1); EXCEPTION WHEN insufficient_privilege THEN RETURN NULL; END';
CREATE TABLE entries AS SELECT generate_series(1, 2) AS id; CREATE UNIQUE INDEX ON entries (make_key(id));
GRANT INSERT ON entries TO maintainer;
SET ROLE maintainer;
CREATE OR REPLACE FUNCTION add_offset(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 10';
-- The handler does not turn the refusal of the writer's own function into a NULL key.
INSERT INTO entries VALUES (1);
> ERROR 42501
RESET ROLE;
INSERT INTO entries VALUES (1);
> ERROR 23505
-- Another overload gives duplicate keys between DROP and CREATE.
CREATE FUNCTION add_offset(numeric) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0';
DROP FUNCTION add_offset(int);
CREATE FUNCTION add_offset(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 10';
INSERT INTO entries VALUES (1);
> ERROR 23505
-- A rebuild does not run a function that competes with another role's.
SET ROLE maintainer;
CREATE FUNCTION add_offset(bigint) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0';
CREATE OR REPLACE FUNCTION add_offset(bigint) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
> ERROR 42501
DROP FUNCTION add_offset(bigint);
RESET ROLE;
-- It does not call another tenant's function in place of the one in the table's schema.
CREATE SCHEMA tenant1; CREATE SCHEMA tenant2 AUTHORIZATION maintainer; SET search_path = tenant1;
CREATE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 1';
CREATE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  'BEGIN RETURN add_fee($1); EXCEPTION WHEN others THEN RETURN NULL; END';
CREATE FUNCTION make_qualified_code(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT tenant1.add_fee($1)';
CREATE TABLE accounts AS SELECT 1 AS id;
CREATE UNIQUE INDEX ON accounts (make_code(id)); CREATE INDEX ON accounts (make_qualified_code(id));
SET ROLE maintainer; SET search_path = tenant2;
CREATE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 1';
CREATE OR REPLACE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 2';
> ERROR 55000
-- Another role cannot hide the callee by changing a function whose name is any word of the body.
CREATE FUNCTION "begin"() RETURNS int LANGUAGE sql AS 'SELECT 1';
ALTER FUNCTION "begin" STRICT;
> ERROR 55000
RESET ROLE;
ALTER FUNCTION tenant1.make_code SET search_path = tenant1;
CREATE OR REPLACE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 2';
INSERT INTO tenant1.accounts VALUES (1);
> ERROR 23505
