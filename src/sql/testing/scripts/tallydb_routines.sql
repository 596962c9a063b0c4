-- What PostgreSQL accepts in routines and triggers, and TallyDB refuses.
CREATE TABLE parents (id int PRIMARY KEY);
CREATE TABLE children (parent_id int REFERENCES parents);
INSERT INTO parents VALUES (1);
CREATE FUNCTION pass_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;
CREATE FUNCTION is_even(int) RETURNS bool LANGUAGE sql IMMUTABLE AS $$ SELECT $1 % 2 = 0 $$;
CREATE FUNCTION count_parents() RETURNS bigint LANGUAGE sql AS $$ SELECT count(*) FROM parents $$;
CREATE FUNCTION one() RETURNS int RETURN 1;
> ERROR 0A000
CREATE INDEX ON parents (id) WHERE is_even(id);
> ERROR 0A000
CREATE TRIGGER t AFTER INSERT ON parents REFERENCING NEW TABLE AS added EXECUTE FUNCTION pass_row();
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
DO $$ DECLARE n int; BEGIN CREATE TABLE copied AS SELECT n; END $$;
> ERROR 0A000
SET plpgsql.variable_conflict = use_column;
> ERROR 0A000
