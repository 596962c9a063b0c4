-- Writers and automatic rebuilds use the search_path and the owners that the index has recorded.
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
-- The owner of the callee computes the same key as every other writer.
INSERT INTO entries VALUES (1);
> ERROR 23505
RESET ROLE;
INSERT INTO entries VALUES (1);
> ERROR 23505
-- Another overload gives duplicate keys between DROP and CREATE.
CREATE FUNCTION add_offset(numeric) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0';
DROP FUNCTION add_offset(int);
> ERROR 23505
BEGIN;
DROP FUNCTION add_offset(int);
CREATE FUNCTION add_offset(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 10';
COMMIT;
INSERT INTO entries VALUES (1);
> ERROR 23505
-- The index no longer uses a function of this role, and so ignores its overload. Only a rebuild shows that.
SET ROLE maintainer;
CREATE FUNCTION add_offset(bigint) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0';
> ERROR 2BP01
RESET ROLE;
BEGIN;
CREATE FUNCTION add_offset(bigint) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0';
ALTER FUNCTION add_offset(bigint) OWNER TO maintainer;
COMMIT;
SET ROLE maintainer;
CREATE OR REPLACE FUNCTION add_offset(bigint) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
INSERT INTO entries VALUES (3), (4);
= INSERT 0 2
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
-- Another role cannot hide the callee by changing a function whose name is any word of the body.
CREATE FUNCTION "begin"() RETURNS int LANGUAGE sql AS 'SELECT 1';
ALTER FUNCTION "begin" STRICT;
RESET ROLE;
INSERT INTO tenant1.accounts VALUES (1);
> ERROR 23505
ALTER FUNCTION tenant1.make_code SET search_path = tenant1;
CREATE OR REPLACE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 2';
INSERT INTO tenant1.accounts VALUES (1);
> ERROR 23505
