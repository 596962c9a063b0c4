-- When privileges, conversions and deferred checks apply.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE postings (account_id int REFERENCES accounts INITIALLY DEFERRED, amount int);
CREATE TABLE requests (account_id int);

-- Deferred triggers and foreign keys run in the order of their events.
CREATE FUNCTION open_account() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO accounts VALUES (NEW.account_id); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER open_account AFTER INSERT ON requests INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION open_account();
BEGIN;
INSERT INTO postings VALUES (1);
INSERT INTO requests VALUES (1);
COMMIT;
> ERROR 23503
BEGIN;
INSERT INTO requests VALUES (1);
INSERT INTO postings VALUES (1);
COMMIT;

-- Only the literal of an assignment is read with the fields of its target.
DO $$ DECLARE term interval day := '5'; terms interval day[]; amount text := '5'; BEGIN
  ASSERT term = interval '0';
  term := '5';
  ASSERT term = interval '5 days';
  terms[1] := '5';
  ASSERT terms[1] = interval '5 days';
  term := amount;
  ASSERT term = interval '0';
END $$;

-- A NULL row stays NULL only in a select list, and only if a SQL function returns it.
CREATE FUNCTION list_in_sql() RETURNS SETOF postings LANGUAGE sql AS 'SELECT NULL::postings FROM accounts';
CREATE FUNCTION list_in_plpgsql() RETURNS SETOF postings LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT NULL::postings; END $$;
SELECT list_in_sql(), list_in_plpgsql(), p FROM list_in_sql() p;
> NULL|(,)|(,)

-- A statement needs EXECUTE on a function that it never calls, unless the planner removes the call.
CREATE FUNCTION get_fee(int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$;
REVOKE EXECUTE ON FUNCTION get_fee, list_in_sql FROM PUBLIC;
CREATE ROLE fee_clerk LOGIN PASSWORD 'fee_clerk';
@clerk fee_clerk
SELECT get_fee(n) FROM generate_series(1, 0) n;
> ERROR 42501
SELECT list_in_sql() FROM generate_series(1, 0) n;
> ERROR 42501
DO $$ DECLARE fee int := 1; BEGIN fee := coalesce(fee, get_fee(1)); END $$;
> ERROR 42501
SELECT CASE WHEN false THEN get_fee(1) END;
> NULL
