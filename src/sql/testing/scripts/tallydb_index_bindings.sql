-- Which DDL rebuilds a function index. A rebuild calls the function, and so advances the sequence.
CREATE SEQUENCE calls;
CREATE SCHEMA library; CREATE SCHEMA archive; SET search_path = public, library;
CREATE TYPE state AS ENUM ('new');
CREATE TABLE accounts (id int);
CREATE FUNCTION library.add_offset(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 1';
CREATE FUNCTION make_code(amount int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$ DECLARE code accounts.id%TYPE := add_offset(amount); BEGIN PERFORM nextval('calls'); RETURN code + length('new'::state::text); END $$;
INSERT INTO accounts VALUES (1);
CREATE UNIQUE INDEX codes ON accounts (make_code(id));
CREATE TABLE amount (code int);
ALTER TABLE accounts ADD balance int;
ALTER TYPE state ADD VALUE 'draft' BEFORE 'new';
CREATE FUNCTION add_offset(int, int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0';
DROP FUNCTION library.add_offset;
CREATE FUNCTION library.add_offset(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 1';
ALTER FUNCTION library.add_offset SET SCHEMA archive;
ALTER SCHEMA archive RENAME TO history;
CREATE ROLE maintainer;
ALTER FUNCTION history.add_offset OWNER TO maintainer;
SELECT last_value FROM calls;
> 1
-- Neither an empty path nor a temporary type affects a writer.
@writer
SET search_path = '';
CREATE TYPE pg_temp.state AS ENUM ('other');
INSERT INTO public.accounts VALUES (1);
> ERROR 23505
INSERT INTO public.accounts VALUES (2);
= INSERT 0 1
-- REINDEX adopts the path of its session.
CREATE SCHEMA next;
CREATE FUNCTION next.add_offset(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 % 10';
REINDEX INDEX public.codes;
INSERT INTO public.accounts VALUES (11);
DELETE FROM public.accounts WHERE id = 11;
SET search_path = next;
REINDEX INDEX public.codes;
INSERT INTO public.accounts VALUES (11);
> ERROR 23505
-- The next function of that name belongs to a role that the index no longer trusts.
DROP FUNCTION next.add_offset;
> ERROR 2BP01
-- A routine cannot write between a change and the rebuild.
SET search_path = next, public;
DO $$ BEGIN DROP FUNCTION next.add_offset; CREATE DOMAIN add_offset AS int; INSERT INTO accounts VALUES (1); END $$;
> ERROR 55000
-- An EXCEPTION clause would turn a missing callee into NULL keys.
CREATE FUNCTION parse_id(text) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1::int';
CREATE FUNCTION try_parse_id(text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  'BEGIN RETURN parse_id($1); EXCEPTION WHEN others THEN RETURN NULL; END';
CREATE TABLE payments (reference text);
CREATE UNIQUE INDEX ON payments (try_parse_id(reference));
DROP FUNCTION parse_id;
> ERROR 2BP01
-- A prepared transaction cannot see a later index, which can lock only the names that are not computed.
CREATE FUNCTION get_size(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT floor($1)::int';
CREATE TABLE entries AS SELECT 1 AS id;
BEGIN;
CREATE FUNCTION floor(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 100';
PREPARE TRANSACTION 'overload';
CREATE UNIQUE INDEX sizes ON entries (get_size(id));
> ERROR 55P03
CREATE OR REPLACE FUNCTION get_size(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$DECLARE size int; BEGIN EXECUTE 'SELECT floor($1)' INTO size USING $1; RETURN size; END$$;
CREATE UNIQUE INDEX sizes ON entries (get_size(id));
COMMIT PREPARED 'overload';
SELECT id FROM entries WHERE get_size(id) = 101;
> 1
INSERT INTO entries VALUES (1);
> ERROR 55000
REINDEX INDEX sizes;
INSERT INTO entries VALUES (1);
> ERROR 23505
