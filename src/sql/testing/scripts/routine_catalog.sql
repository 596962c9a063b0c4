CREATE TABLE secrets (id int);
INSERT INTO secrets VALUES (1);
CREATE FUNCTION read_as_caller() RETURNS text LANGUAGE sql AS $$ SELECT id::text FROM secrets $$;
CREATE FUNCTION read_as_owner(OUT id int, OUT is_caller bool) LANGUAGE plpgsql SECURITY DEFINER SET search_path = public AS $$
BEGIN SELECT s.id, current_user = session_user INTO id, is_caller FROM secrets s; END $$;
SELECT read_as_caller();
> 1
CREATE ROLE routine_caller LOGIN PASSWORD 'routine_caller';
@routine_caller routine_caller
SELECT read_as_caller();
> ERROR 42501
SELECT *, current_user FROM read_as_owner();
> 1|f|routine_caller
SELECT * FROM read_as_owner(), secrets;
> ERROR 42501
CREATE OR REPLACE FUNCTION read_as_caller() RETURNS text LANGUAGE sql AS $$ SELECT 'a' $$;
> ERROR 42501
ALTER FUNCTION read_as_caller() SECURITY DEFINER;
> ERROR 42501
DROP FUNCTION read_as_caller();
> ERROR 42501
DO $$ BEGIN DROP TABLE secrets; END $$;
> ERROR 42501
@
REVOKE EXECUTE ON FUNCTION read_as_owner() FROM PUBLIC;
SELECT has_function_privilege('routine_caller', 'read_as_owner()', 'EXECUTE');
> f
@routine_caller routine_caller
SELECT * FROM read_as_owner();
> ERROR 42501
@
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO routine_caller;
@routine_caller routine_caller
SELECT * FROM read_as_owner();
> 1|f
@
DROP ROLE routine_caller;
> ERROR 2BP01
ALTER FUNCTION read_as_owner() OWNER TO routine_caller;
SELECT * FROM read_as_owner();
> ERROR 42501
DROP FUNCTION read_as_owner, read_as_caller();
= DROP FUNCTION
DROP FUNCTION read_as_owner();
> ERROR 42883
DROP FUNCTION IF EXISTS read_as_owner();
DROP ROLE routine_caller;

-- A body resolves its names in the search path of each call.
CREATE SCHEMA other;
CREATE TABLE other.secrets (id int);
CREATE FUNCTION count_secrets() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN count(*) FROM secrets; END $$;
SELECT count_secrets();
> 1
SET search_path = other, public;
SELECT count_secrets();
> 0
ALTER FUNCTION count_secrets() SET search_path FROM CURRENT;
RESET search_path;
SELECT count_secrets();
> 0

-- Descriptions.
CREATE FUNCTION describe(a int, INOUT b text DEFAULT 'x', VARIADIC c bigint[] DEFAULT NULL, OUT d bool) STABLE STRICT LANGUAGE sql AS $$SELECT b, true$$;
CREATE FUNCTION list(n int = 1) RETURNS TABLE (a int, "B" text) LANGUAGE sql SECURITY DEFINER SET timezone = 'UTC' AS $$SELECT 1, 'a'$$;
CREATE PROCEDURE run(a int, OUT b int) LANGUAGE plpgsql AS $$BEGIN END$$;
SELECT proname, prokind, provolatile, proisstrict, prosecdef, proretset, pronargs, pronargdefaults, prorettype::regtype,
  proargtypes, proallargtypes, proargmodes, proargnames, proconfig, prosrc, lanname
FROM pg_proc JOIN pg_language l ON l.oid = prolang WHERE proname IN ('describe', 'list', 'run') ORDER BY 1;
> describe|f|s|t|f|f|3|2|record|23 25 1016|{23,25,1016,16}|{i,b,v,o}|{a,b,c,d}|NULL|SELECT b, true|sql
> list|f|v|f|t|t|1|1|record|23|{23,23,25}|{i,t,t}|{n,a,B}|{TimeZone=UTC}|SELECT 1, 'a'|sql
> run|p|v|f|f|f|1|0|record|23|{23,23}|{i,o}|{a,b}|NULL|BEGIN END|plpgsql
SELECT oid::regprocedure, pg_get_function_identity_arguments(oid), pg_get_function_result(oid)
FROM pg_proc WHERE proname IN ('describe', 'list', 'run') ORDER BY proname;
> describe(integer,text,bigint[])|a integer, INOUT b text, VARIADIC c bigint[], OUT d boolean|record
> list(integer)|n integer|TABLE(a integer, "B" text)
> run(integer)|IN a integer, OUT b integer|NULL
SELECT pg_get_function_arguments('list'::regproc), replace(pg_get_functiondef('list(int)'::regprocedure), E'\n', '/');
> n integer DEFAULT 1|CREATE OR REPLACE FUNCTION public.list(n integer DEFAULT 1)/ RETURNS TABLE(a integer, "B" text)/ LANGUAGE sql/ SECURITY DEFINER/ SET "TimeZone" TO 'UTC'/AS $function$SELECT 1, 'a'$function$/
SELECT routine_name, routine_type, external_language, security_type FROM information_schema.routines WHERE routine_schema = 'public' ORDER BY 1;
> count_secrets|FUNCTION|PLPGSQL|INVOKER
> describe|FUNCTION|SQL|INVOKER
> list|FUNCTION|SQL|DEFINER
> run|PROCEDURE|PLPGSQL|INVOKER

-- Dependencies.
CREATE FUNCTION get_default() RETURNS int LANGUAGE sql AS $$ SELECT 7 $$;
CREATE FUNCTION pass_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;
CREATE TABLE items (id int DEFAULT get_default(), price int, note text);
CREATE TRIGGER on_price BEFORE INSERT OR UPDATE OF price ON items FOR EACH ROW EXECUTE FUNCTION pass_row('a', 1);
CREATE CONSTRAINT TRIGGER on_note AFTER UPDATE ON items INITIALLY DEFERRED FOR EACH ROW WHEN (OLD.note <> NEW.note) EXECUTE FUNCTION pass_row();
ALTER FUNCTION get_default RENAME TO make_default;
ALTER FUNCTION pass_row SET SCHEMA other;
ALTER TABLE items RENAME note TO memo;
ALTER TRIGGER on_note ON items RENAME TO on_memo;
INSERT INTO items DEFAULT VALUES RETURNING id;
> 7
UPDATE items SET memo = 'a';
SELECT tgname, tgtype, tgenabled, tgfoid::regproc, tgdeferrable, tginitdeferred, tgnargs, tgattr, pg_get_triggerdef(oid, true)
FROM pg_trigger WHERE tgrelid = 'items'::regclass ORDER BY 1;
> on_memo|17|O|other.pass_row|t|t|0||CREATE CONSTRAINT TRIGGER on_memo AFTER UPDATE ON items DEFERRABLE INITIALLY DEFERRED FOR EACH ROW WHEN (old.memo <> new.memo) EXECUTE FUNCTION other.pass_row()
> on_price|23|O|other.pass_row|f|f|2|2|CREATE TRIGGER on_price BEFORE INSERT OR UPDATE OF price ON items FOR EACH ROW EXECUTE FUNCTION other.pass_row('a', '1')
SELECT trigger_name, event_manipulation, action_timing, action_orientation FROM information_schema.triggers ORDER BY 1, 2;
> on_memo|UPDATE|AFTER|ROW
> on_price|INSERT|BEFORE|ROW
> on_price|UPDATE|BEFORE|ROW
DROP FUNCTION make_default;
> ERROR 2BP01
DROP FUNCTION other.pass_row;
> ERROR 2BP01
ALTER TABLE items DROP COLUMN memo;
> ERROR 2BP01
ALTER TABLE items ALTER COLUMN price TYPE bigint;
> ERROR 0A000
ALTER TABLE items DROP COLUMN price CASCADE;
SELECT tgname FROM pg_trigger WHERE tgrelid = 'items'::regclass;
> on_memo
DROP FUNCTION make_default, other.pass_row CASCADE;
INSERT INTO items DEFAULT VALUES RETURNING id, (SELECT count(*) FROM pg_trigger WHERE tgrelid = 'items'::regclass);
> NULL|0
CREATE FUNCTION get_id(items) RETURNS int LANGUAGE sql AS $$ SELECT $1.id $$;
DROP TABLE items;
> ERROR 2BP01
DROP TABLE items CASCADE;
SELECT count(*) FROM pg_proc WHERE proname = 'get_id';
> 0
