-- An automatic rebuild does not guess the search_path of the writers. A restore records none.
CREATE SCHEMA library; CREATE ROLE maintainer; CREATE ROLE ledger; GRANT ALL ON SCHEMA public TO maintainer, ledger;
CREATE FUNCTION library.round(float8, int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1::int';
CREATE DOMAIN library.amount AS numeric(9, 2); CREATE DOMAIN public.amount AS numeric(9, 1);
CREATE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN round($1::float8, 2); END';
CREATE TABLE accounts (id int);
SET search_path = '';
CREATE UNIQUE INDEX ON public.accounts (public.make_code(id));
SET search_path = library, public;
INSERT INTO accounts VALUES (1);
CREATE OR REPLACE FUNCTION round(float8, int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1::int + 100';
> ERROR 55000
CREATE OR REPLACE FUNCTION public.make_code(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1::amount::int';
> ERROR 55000
REINDEX TABLE accounts;
CREATE OR REPLACE FUNCTION round(float8, int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1::int + 100';
INSERT INTO accounts VALUES (1);
> ERROR 23505
-- The writers may or may not follow a renamed schema, unless the path has both names.
BEGIN; ALTER SCHEMA library RENAME TO archive;
CREATE OR REPLACE FUNCTION archive.round(float8, int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0';
> ERROR 55000
ROLLBACK;
SET search_path = library, archive, public;
REINDEX TABLE accounts;
ALTER SCHEMA library RENAME TO archive;
INSERT INTO accounts VALUES (1);
> ERROR 23505
-- REFRESH computes the entries with the path of its session.
CREATE MATERIALIZED VIEW public.copies AS TABLE accounts; CREATE INDEX ON copies (make_code(id));
REFRESH MATERIALIZED VIEW copies;
RESET search_path;
REFRESH MATERIALIZED VIEW copies;
> ERROR 55000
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
-- "$user" is the owner of the table, whose schema did not exist at the build.
CREATE SCHEMA AUTHORIZATION ledger;
CREATE FUNCTION ledger.add_offset(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 10';
CREATE OR REPLACE FUNCTION ledger.add_offset(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 40';
INSERT INTO entries VALUES (1);
> ERROR 23505
-- A comment separates a qualifier from its name.
GRANT USAGE ON SCHEMA archive TO ledger;
CREATE OR REPLACE FUNCTION ledger.add_offset(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT archive./* */round($1::float8, 2)';
CREATE OR REPLACE FUNCTION archive.round(float8, int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1::int + 200';
INSERT INTO entries VALUES (1);
> ERROR 23505
-- In a rebuild, a handler does not turn a missing or inaccessible callee into a NULL key.
CREATE FUNCTION try_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT floor($1)::int';
CREATE TABLE payments AS SELECT 1 AS id; CREATE UNIQUE INDEX ON payments (try_key(id));
ALTER TABLE payments OWNER TO ledger;
CREATE OR REPLACE FUNCTION try_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  'BEGIN RETURN tenant.floor($1); EXCEPTION WHEN others THEN RETURN NULL; END';
> ERROR 3F000
CREATE SCHEMA tenant; CREATE FUNCTION tenant.floor(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 7';
CREATE OR REPLACE FUNCTION try_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  'BEGIN RETURN tenant.floor($1); EXCEPTION WHEN others THEN RETURN NULL; END';
> ERROR 42501
-- A tenant's overload does not reach the index of a shared table.
SET search_path = tenant, "$user", public;
CREATE OR REPLACE FUNCTION tenant.floor(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 8';
CREATE OR REPLACE FUNCTION public.try_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT floor($1)::int + 0';
> ERROR 55000
RESET search_path;
INSERT INTO payments VALUES (1);
> ERROR 23505
