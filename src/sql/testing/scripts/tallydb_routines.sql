-- What PostgreSQL accepts in routines and triggers, and TallyDB refuses.
CREATE TABLE parents (id int PRIMARY KEY);
CREATE TABLE children (parent_id int REFERENCES parents);
INSERT INTO parents VALUES (1);
CREATE FUNCTION pass_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;
CREATE FUNCTION is_even(int) RETURNS bool LANGUAGE sql IMMUTABLE AS $$ SELECT $1 % 2 = 0 $$;
CREATE FUNCTION count_parents() RETURNS bigint LANGUAGE sql AS $$ SELECT count(*) FROM parents $$;
CREATE FUNCTION one() RETURNS int RETURN 1;
> ERROR 0A000

CREATE TRIGGER t AFTER INSERT ON parents REFERENCING NEW TABLE AS added FOR EACH ROW EXECUTE FUNCTION pass_row();
> ERROR 0A000
ALTER TABLE children DISABLE TRIGGER ALL;
> ERROR 0A000
ALTER TABLE parents ADD number bigint DEFAULT count_parents();
> ERROR 55006
CREATE FUNCTION copy_arguments() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE a text[] := TG_ARGV; BEGIN END $$;
> ERROR 0A000
DO $$ DECLARE a int[]; BEGIN a[2] := 1; END $$;
> ERROR 0A000
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN OPEN c; MOVE BACKWARD FROM c; END $$;
> ERROR 0A000
DO $$ DECLARE n int; BEGIN CREATE MATERIALIZED VIEW copied AS SELECT n; END $$;
> ERROR 0A000
SET plpgsql.variable_conflict = use_column;
> ERROR 0A000

-- Values do not follow a change of their type during a call.
CREATE TYPE entry_state AS ENUM ('open');
CREATE TABLE entries (a int, b int, state entry_state);
DO $$ DECLARE r record; BEGIN
  BEGIN
    ALTER TYPE entry_state RENAME VALUE 'open' TO 'held';
    SELECT 'held'::entry_state AS state INTO r;
    RAISE 'failure';
  EXCEPTION WHEN raise_exception THEN INSERT INTO entries (state) VALUES (r.state);
  END;
END $$;
> ERROR 0A000
DO $$ DECLARE s entry_state := 'open'; BEGIN
  ALTER TYPE entry_state RENAME VALUE 'open' TO 'new';
  INSERT INTO entries (state) VALUES (s);
END $$;
> ERROR 0A000
DO $$ DECLARE s entry_state; BEGIN ALTER TYPE entry_state ADD VALUE 'held'; s := 'held'; END $$;
> ERROR 55P04
DO $$ DECLARE r entries := (1, 2, NULL); BEGIN
  ALTER TABLE entries DROP a, ADD c text;
  PERFORM r::text;
END $$;
> ERROR 0A000
DO $$ DECLARE r entries := (1, 2, 'open'); BEGIN
  ALTER TYPE entry_state ADD VALUE 'held';
  ALTER TABLE entries ADD c text;
  INSERT INTO entries VALUES (r.*);
END $$;
SELECT * FROM entries;
> 1|2|open|NULL
CREATE FUNCTION replace_itself(a anyelement) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
  CREATE OR REPLACE FUNCTION replace_itself(OUT r int, a anyelement) LANGUAGE sql AS 'SELECT 2';
  RETURN 1;
END $$;
SELECT sum(replace_itself(i)) FROM generate_series(1, 2) i;
> ERROR 0A000
CREATE FUNCTION make_record() RETURNS record LANGUAGE sql AS 'SELECT 1 AS x, 2 AS y';
SELECT to_json(make_record());
> ERROR 0A000

DO $$ DECLARE r record := coalesce(make_record(), make_record()); BEGIN PERFORM to_json(r); END $$;
> ERROR 0A000
DO $$ DECLARE r record := coalesce(make_record(), make_record()); BEGIN PERFORM r.f1; END $$;
> ERROR 0A000

-- PostgreSQL locks only the rows that are read.
CREATE FUNCTION lock_parents() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM parents FOR UPDATE';
SELECT lock_parents();
> 1
SELECT lock_parents() LIMIT 1;
> ERROR 0A000
