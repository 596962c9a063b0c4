-- Built-in objects
SELECT prokind, pg_get_function_arguments(oid), pg_get_function_result(oid) FROM pg_proc WHERE proname = 'split_part';
> f|text, text, integer|text
SELECT 'now'::regproc, to_regprocedure('abs(int8)'), to_regprocedure('abs(text)'), to_regproc('abs');
> now|abs(bigint)|NULL|NULL
SELECT castcontext FROM pg_cast WHERE castsource = 'int8'::regtype AND casttarget = 'int4'::regtype;
> a
SELECT oprresult::regtype FROM pg_operator WHERE oprname = '-' AND oprleft = 'date'::regtype AND oprright = oprleft;
> integer

-- A rewrite changes relfilenode.
CREATE TABLE pairs (first bigint NOT NULL, second varchar(3));
CREATE TABLE files AS SELECT relfilenode FROM pg_class WHERE relname = 'pairs';
TRUNCATE pairs;
SELECT files.relfilenode IN (0, pg_class.relfilenode) FROM files, pg_class WHERE relname = 'pairs';
> f
SELECT constraint_type FROM information_schema.table_constraints WHERE table_name = 'pairs';
> CHECK

-- Records are comparable only if their fields have the same types.
INSERT INTO pairs VALUES (1, 'a');
SELECT pairs IN (ROW(1, 'a'::varchar)) FROM pairs;
> ERROR 42804
SELECT pairs IN (ROW(1::bigint, 'a'::varchar)) FROM pairs;
> t

-- An uncommitted enum value matters only where it is returned.
CREATE TYPE stage AS ENUM ('new', 'paid');
BEGIN;
ALTER TYPE stage ADD VALUE 'void';
ALTER TYPE stage RENAME VALUE 'void' TO 'voided';
SELECT enum_first(NULL::stage), enum_range(NULL, 'paid'::stage), enum_range('paid', 'new'::stage);
> new|{new,paid}|{}
SELECT enum_last(NULL::stage);
> ERROR 55P04
ROLLBACK;

-- FREEZE needs a truncation in the same subtransaction.
BEGIN;
TRUNCATE pairs;
SAVEPOINT later;
COPY pairs FROM STDIN (FREEZE);
> ERROR 55000
ROLLBACK;

-- A role without privileges is refused before the feature is.
CREATE USER guest PASSWORD 'guest';
GRANT CREATE ON SCHEMA public TO guest;
CREATE UNIQUE INDEX pairs_first ON pairs (first);
@guest guest
COPY pairs TO '/nonexistent/pairs';
> ERROR 42501
SET session_replication_role = replica;
> ERROR 42501
CREATE TABLE empty_pairs AS SELECT * FROM pairs WITH NO DATA;
CREATE SEQUENCE numbers OWNED BY pairs.first;
> ERROR 55000
ALTER TABLE empty_pairs ADD UNIQUE USING INDEX pairs_first;
> ERROR 55000
