-- COPY FROM in a read-only transaction can write only a temporary table.
CREATE TABLE payments (id serial);
CREATE TABLE postings (id int) PARTITION BY LIST (id);
CREATE TABLE other_postings PARTITION OF postings DEFAULT;
CREATE TEMPORARY TABLE staging (id int, number int DEFAULT nextval('payments_id_seq'));
SET default_transaction_read_only = on;
COPY staging FROM STDIN (FORMAT csv);
< 1,2
= COPY 1
COPY staging (id) FROM STDIN;
< 1
> ERROR 25006
COPY payments FROM STDIN;
> ERROR 25006
COPY postings FROM STDIN;
> ERROR 25006
RESET default_transaction_read_only;
-- A commit in a routine does not remove the timeout of its statement.
SET statement_timeout = '500ms';
DO $$ BEGIN SET LOCAL statement_timeout = 0; COMMIT; PERFORM pg_sleep(10); END $$;
> ERROR 57014
@other
-- A cursor that is declared after a commit or rollback has its own snapshot.
DO $$ BEGIN INSERT INTO payments VALUES (1); ROLLBACK; INSERT INTO payments VALUES (2); EXECUTE 'DECLARE ids CURSOR WITH HOLD FOR TABLE payments'; INSERT INTO payments VALUES (3); END $$;
FETCH ALL ids;
> 2
CREATE FUNCTION declare_cursor() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'DECLARE nested_ids CURSOR WITH HOLD FOR SELECT count(*) FROM payments'; END $$;
DO $$ DECLARE result text; BEGIN COMMIT; result := declare_cursor(); COMMIT; DELETE FROM payments; END $$;
FETCH ALL nested_ids;
> 2
