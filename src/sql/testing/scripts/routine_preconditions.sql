-- Conversions through text check the domains of fields and elements.
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TYPE posting AS (amount positive, account int);
DO $$ DECLARE a positive[] := '{-1}'; BEGIN END $$;
> ERROR 23514
DO $$ DECLARE p posting[]; t text := '{"(-1,2)"}'; BEGIN p := t; END $$;
> ERROR 23514
DO $$ DECLARE p posting[] := '{"(1,2)",NULL}'; BEGIN END $$;
CREATE DOMAIN required AS int NOT NULL;
CREATE TABLE required_values AS SELECT 1::required AS a;
INSERT INTO required_values SELECT nullif(a, 1) FROM required_values;
> ERROR 23502

-- An array that is built from NULL alone has its declared type.
CREATE FUNCTION append_after_null() RETURNS text LANGUAGE plpgsql AS $$
DECLARE a numeric[];
BEGIN a := a || NULL::numeric; a := a || 12.345; RETURN (a::text[])[2] || 'x'; END $$;
SELECT append_after_null();
> 12.345x

-- A result of type record keeps its fields.
CREATE FUNCTION make_record() RETURNS record LANGUAGE sql AS 'SELECT 1.25 AS x, 2 AS y';
CREATE FUNCTION forward_record() RETURNS record LANGUAGE plpgsql AS $$ BEGIN RETURN make_record(); END $$;
CREATE FUNCTION read_record() RETURNS text LANGUAGE plpgsql AS $$
DECLARE r record := forward_record(); BEGIN RETURN r.x || ' ' || to_json(r); END $$;
SELECT read_record();
> 1.25 {"x":1.25,"y":2}
SELECT * FROM forward_record() AS (x numeric(3, 1), y int);
> ERROR 42804
CREATE FUNCTION make_posting() RETURNS posting LANGUAGE sql AS 'SELECT ROW(1, 2, 3)';
> ERROR 42846
CREATE FUNCTION make_posting() RETURNS posting LANGUAGE sql AS 'SELECT ROW(1, true)';
> ERROR 42846
CREATE FUNCTION make_posting() RETURNS posting LANGUAGE sql AS $$ SELECT ROW('1', NULL) $$;
SELECT make_posting();
> (1,)

-- Overloads on user-defined types.
CREATE DOMAIN usd AS numeric;
CREATE FUNCTION round(usd, int) RETURNS numeric LANGUAGE sql AS 'SELECT trunc($1, $2)';
CREATE FUNCTION row_to_json(posting) RETURNS text LANGUAGE sql AS $$ SELECT 'custom' $$;
SELECT round(1.555::usd, 2), round(1.555, 2), row_to_json(make_posting());
> 1.55|1.56|custom
SELECT pg_typeof(array_agg(a)), max(round(a, 2)) FROM unnest(ARRAY[1.555::usd]) a;
> usd[]|1.55

-- A BEFORE trigger can change any generated column, and cannot read its new value.
CREATE TABLE events (id serial, line text);
CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO events (line) VALUES (TG_NAME || NEW::text); RETURN NEW; END $$;
CREATE TABLE fees (amount int, doubled int GENERATED ALWAYS AS (amount * 2) STORED, memo text);
INSERT INTO fees VALUES (1);
CREATE TRIGGER a BEFORE UPDATE ON fees FOR EACH ROW WHEN (NEW.doubled > 0) EXECUTE FUNCTION record_event();
> ERROR 42P17
CREATE TRIGGER a BEFORE UPDATE ON fees FOR EACH ROW WHEN (NEW IS DISTINCT FROM OLD) EXECUTE FUNCTION record_event();
> ERROR 42P17
CREATE TRIGGER a BEFORE UPDATE ON fees FOR EACH ROW EXECUTE FUNCTION record_event();
CREATE TRIGGER b AFTER UPDATE OF doubled ON fees FOR EACH ROW EXECUTE FUNCTION record_event();
CREATE FUNCTION set_doubled() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.doubled := 7; RETURN NEW; END $$;
CREATE TRIGGER "A" BEFORE UPDATE ON fees FOR EACH ROW EXECUTE FUNCTION set_doubled();
UPDATE fees SET memo = 'm';
SELECT line FROM events ORDER BY id;
> a(1,,m)
> b(1,2,m)

-- The order of triggers and foreign keys, and the role of a cascade.
TRUNCATE events;
CREATE ROLE child_owner;
GRANT ALL ON events, events_id_seq TO child_owner;
CREATE TABLE parents (id int PRIMARY KEY);
CREATE TABLE children (id int REFERENCES parents ON DELETE CASCADE);
ALTER TABLE children OWNER TO child_owner;
INSERT INTO parents VALUES (1);
INSERT INTO children VALUES (1);
CREATE FUNCTION count_children() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO events (line) SELECT concat_ws(' ', TG_NAME, current_user = 'child_owner', count(*)) FROM children;
  RETURN OLD;
END $$;
CREATE TRIGGER "Audit" AFTER DELETE ON parents FOR EACH ROW EXECUTE FUNCTION count_children();
CREATE TRIGGER audit AFTER DELETE ON parents FOR EACH ROW EXECUTE FUNCTION count_children();
CREATE TRIGGER before_child BEFORE DELETE ON children FOR EACH ROW EXECUTE FUNCTION count_children();
CREATE TRIGGER after_child AFTER DELETE ON children FOR EACH ROW EXECUTE FUNCTION count_children();
DELETE FROM parents;
SELECT line FROM events ORDER BY id;
> Audit f 1
> before_child t 1
> audit f 0
> after_child f 0

-- A loop that can end its transaction computes rows in advance only when it does so.
CREATE SEQUENCE numbers;
CREATE PROCEDURE do_nothing() LANGUAGE plpgsql AS $$ BEGIN END $$;
DO $$ DECLARE r record; BEGIN
  FOR r IN SELECT nextval('numbers') FROM generate_series(1, 100) LOOP CALL do_nothing(); EXIT; END LOOP;
END $$;
SELECT currval('numbers');
> 1
TRUNCATE events;
DO $$ DECLARE c CURSOR FOR SELECT generate_series(1, 6) AS i; n int; BEGIN
  FOR r IN c LOOP
    FETCH c INTO n;
    INSERT INTO events (line) VALUES (r.i || ' ' || n);
    IF r.i = 1 THEN ROLLBACK; ELSE COMMIT; END IF;
  END LOOP;
END $$;
SELECT line FROM events ORDER BY id;
> 3 4
> 5 6
DO $$ DECLARE c CURSOR FOR SELECT generate_series(1, 2); BEGIN FOR r IN c LOOP COMMIT; RAISE 'failure'; END LOOP; END $$;
> ERROR P0001
CLOSE c;
> ERROR 34000
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN FOR r IN c LOOP CLOSE c; END LOOP; END $$;
> ERROR 24000
DO $$ DECLARE r record; BEGIN
  FOR r IN WITH d AS (DELETE FROM events RETURNING *) SELECT * FROM d LOOP COMMIT; END LOOP;
END $$;
> ERROR 55000

-- A function cannot change what its caller is using.
CREATE FUNCTION run_command(command text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE command; RETURN 1; END $$;
CREATE TABLE copied AS SELECT run_command('CREATE UNIQUE INDEX IF NOT EXISTS i ON copied (a)') AS a FROM events;
> ERROR 55006
BEGIN;
DECLARE c CURSOR FOR SELECT run_command('CLOSE c');
FETCH c;
> ERROR 24000
ROLLBACK;

-- COPY checks nested domains, and fires triggers as INSERT does.
TRUNCATE events;
CREATE TABLE imports (id int PRIMARY KEY, p posting, doubled int GENERATED ALWAYS AS (id * 2) STORED);
CREATE FUNCTION filter_import() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO events (line) SELECT concat_ws(' ', TG_NAME, NEW.id, NEW.doubled, count(*)) FROM imports;
  IF NEW.id = 2 THEN RETURN NULL; END IF;
  IF NEW.id = 9 THEN CREATE INDEX ON imports (doubled); END IF;
  RETURN NEW;
END $$;
CREATE TRIGGER a BEFORE INSERT ON imports EXECUTE FUNCTION filter_import();
CREATE TRIGGER b BEFORE INSERT ON imports FOR EACH ROW EXECUTE FUNCTION filter_import();
CREATE TRIGGER c AFTER INSERT ON imports FOR EACH ROW EXECUTE FUNCTION filter_import();
CREATE TRIGGER d AFTER INSERT ON imports EXECUTE FUNCTION filter_import();
COPY imports (id) FROM STDIN;
< 1
< 2
< 3
= COPY 2
SELECT string_agg(line, ',' ORDER BY id) FROM events;
> a 0,b 1 0,b 2 1,b 3 1,c 1 2 2,c 3 6 2,d 2
COPY imports (id) FROM STDIN;
< 9
> ERROR 55006
COPY imports FROM STDIN (FORMAT csv);
< 4,"(-1,1)"
> ERROR 23514

WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT (SELECT n + 1 FROM r) WHERE false) SELECT * FROM r;
> ERROR 42P19
SELECT '10:30.5'::time, localtime = now()::time, localtime(0) = now()::time(0);
> 00:10:30.5|t|t
CREATE EXTENSION pgcrypto;
SELECT encode(digest('a', 'ripemd160'), 'hex'), length(hmac('a', 'k', 'sha3-384')), length(digest('a', 'blake2s256'));
> 0bdc9d2d256b3ee9daae347be6f4dc835a467ffe|48|32
