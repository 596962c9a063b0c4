-- Overloads, defaults, named and variadic arguments.
CREATE FUNCTION kind(int) RETURNS text LANGUAGE sql AS $$ SELECT 'int' $$;
= CREATE FUNCTION
CREATE FUNCTION kind(numeric) RETURNS text LANGUAGE sql AS $$ SELECT 'numeric' $$;
SELECT kind(1), kind(1.5), kind(1::bigint);
> int|numeric|numeric
SELECT kind('1');
> ERROR 42725
SELECT kind(true);
> ERROR 42883
CREATE FUNCTION kind(text) RETURNS text LANGUAGE sql AS $$ SELECT 'text' $$;
SELECT kind('1'), kind(NULL), public.kind('a'::varchar);
> text|text|text
SELECT pg_catalog.kind(1);
> ERROR 42883
SELECT kind(DISTINCT 1);
> ERROR 42809
CREATE FUNCTION kind(int) RETURNS text LANGUAGE sql AS $$ SELECT 'again' $$;
> ERROR 42723
CREATE FUNCTION abs(int) RETURNS int LANGUAGE sql AS $$ SELECT 42 $$;
CREATE FUNCTION abs(bool) RETURNS int LANGUAGE sql AS $$ SELECT 43 $$;
SELECT abs(-1), public.abs(-1), abs(true), abs(-1.5);
> 1|42|43|1.5
CREATE FUNCTION digits(a int, b int DEFAULT 2.2, c int DEFAULT 1 + 2) RETURNS int LANGUAGE sql AS $$ SELECT a * 100 + $2 * 10 + digits.c $$;
SELECT digits(1), digits(1, 5), digits(1, c => 7), digits(c => 4, a := 6);
> 123|153|127|624
SELECT digits(b => 1);
> ERROR 42883
SELECT digits(1, a => 1);
> ERROR 42883
SELECT digits(a => 1, a => 2);
> ERROR 42601
SELECT digits(a => 1, 2);
> ERROR 42601
CREATE FUNCTION digits(a int) RETURNS int LANGUAGE sql AS $$ SELECT a $$;
SELECT digits(1);
> ERROR 42725
CREATE FUNCTION total(VARIADIC amounts numeric[]) RETURNS numeric LANGUAGE sql AS $$ SELECT sum(a) FROM unnest(amounts) a $$;
SELECT total(1), total(1, 2.5, '3'), total(VARIADIC ARRAY[4, 5]), total(VARIADIC amounts => '{6}');
> 1|6.5|9|6
SELECT total();
> ERROR 42883
CREATE FUNCTION pair(anyelement, anyelement) RETURNS anyarray LANGUAGE sql AS $$ SELECT ARRAY[$1, $2] $$;
SELECT pair(1, 2), pair('a'::text, 'b'), pg_typeof(pair(1.5, NULL));
> {1,2}|{a,b}|numeric[]
SELECT pair(1, 2.5);
> ERROR 42883
SELECT pair('a', 'b');
> ERROR 42804
CREATE FUNCTION larger(anycompatible, anycompatible) RETURNS anycompatible LANGUAGE plpgsql AS $$
DECLARE result ALIAS FOR $0; BEGIN result := greatest($1, $2); RETURN result; END $$;
SELECT larger(1, 2.5), larger('a', 'b');
> 2.5|b

-- Results.
CREATE TABLE accounts (id int PRIMARY KEY, dropped int, balance numeric(10, 2));
ALTER TABLE accounts DROP COLUMN dropped;
INSERT INTO accounts VALUES (1, 10), (2, 20);
CREATE FUNCTION get_account(id int) RETURNS accounts LANGUAGE sql STABLE STRICT AS $$ SELECT * FROM accounts WHERE id = $1 $$;
SELECT get_account(1), (get_account(2)).balance, get_account(3), get_account(NULL);
> (1,10.00)|20.00|NULL|NULL
SELECT * FROM get_account(1) UNION ALL SELECT * FROM get_account(3) UNION ALL SELECT * FROM get_account(NULL);
> 1|10.00
> NULL|NULL
> NULL|NULL
CREATE FUNCTION list_accounts(minimum numeric) RETURNS SETOF accounts LANGUAGE sql STRICT AS $$
SELECT a FROM accounts a WHERE balance >= minimum ORDER BY id $$;
SELECT * FROM list_accounts(0) WITH ORDINALITY;
> 1|10.00|1
> 2|20.00|2
SELECT list_accounts(15), (list_accounts(15)).id;
> (2,20.00)|2
SELECT * FROM list_accounts(NULL);
SELECT a.id, b.id FROM accounts a, list_accounts(a.balance) b ORDER BY 1, 2;
> 1|1
> 1|2
> 2|2
CREATE FUNCTION divide(a int, b int, OUT quotient int, OUT int) LANGUAGE sql AS $$ SELECT a / b, a % b $$;
SELECT divide(7, 2), quotient, column2 FROM divide(9, 4);
> (3,1)|2|1
CREATE FUNCTION squares(n int) RETURNS TABLE (square bigint) LANGUAGE sql AS $$ SELECT i * i FROM generate_series(1, n) i $$;
SELECT square FROM squares(2) s;
> 1
> 4
CREATE FUNCTION any_row() RETURNS record LANGUAGE sql AS $$ SELECT 1, 'a' $$;
SELECT any_row(), * FROM any_row() AS (n int, t text);
> (1,a)|1|a
SELECT * FROM any_row();
> ERROR 42601
SELECT * FROM any_row() AS (n int);
> ERROR 42P13
SELECT * FROM divide(1, 1) AS (n int, m int);
> ERROR 42601
CREATE FUNCTION deposit(int, numeric) RETURNS numeric LANGUAGE sql AS $$
UPDATE accounts SET balance = balance + $2 WHERE id = $1;
SELECT balance FROM accounts WHERE id = $1 $$;
CREATE FUNCTION do_nothing() RETURNS void LANGUAGE sql AS '';
SELECT do_nothing() IS NULL;
> t

-- A volatile function sees the writes of its caller. Neither the caller nor a stable function sees
-- those of the volatile one.
SELECT deposit(1, 1), deposit(1, 1), (get_account(1)).balance, (SELECT balance FROM accounts WHERE id = 1);
> 11.00|12.00|10.00|10.00
SELECT id, balance, deposit(2, 5) FROM accounts ORDER BY id;
> 1|12.00|25.00
> 2|20.00|30.00
UPDATE accounts SET balance = 0 WHERE id = 1 RETURNING (get_account(1)).balance, deposit(1, 3);
> 12.00|3.00
UPDATE accounts SET balance = deposit(1, 1) WHERE id = 1;
> ERROR 27000
UPDATE accounts SET balance = deposit(2, 1);
> ERROR 27000
CREATE FUNCTION stable_write() RETURNS void LANGUAGE sql STABLE AS $$ DELETE FROM accounts $$;
SELECT stable_write();
> ERROR 0A000
BEGIN READ ONLY;
SELECT deposit(1, 1);
> ERROR 25006
ROLLBACK;
CREATE FUNCTION add_index() RETURNS int LANGUAGE sql AS $$ CREATE INDEX ON accounts (balance); SELECT 1 $$;
INSERT INTO accounts VALUES (3, add_index());
> ERROR 55006
SELECT add_index() FROM accounts;
> ERROR 55006
SELECT add_index();
> 1

-- Invalid definitions.
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS $$ SELECT 'a'::text $$;
> ERROR 42P13
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS $$ SELECT 1, 2 $$;
> ERROR 42P13
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS $$ DELETE FROM accounts $$;
> ERROR 42P13
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS $$ SELECT $1 $$;
> ERROR 42P02
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS $$ SELECT x FROM missing $$;
> ERROR 42P01
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS $$ SELEC $$;
> ERROR 42601
CREATE FUNCTION bad() RETURNS int LANGUAGE cobol AS '';
> ERROR 42704
CREATE FUNCTION bad() LANGUAGE sql AS '';
> ERROR 42P13
CREATE FUNCTION bad(a int DEFAULT 1, b int) RETURNS void LANGUAGE sql AS '';
> ERROR 42P13
CREATE FUNCTION bad(a int, a int) RETURNS void LANGUAGE sql AS '';
> ERROR 42P13
CREATE FUNCTION bad(a int DEFAULT true) RETURNS void LANGUAGE sql AS '';
> ERROR 42804
CREATE FUNCTION bad(VARIADIC a int) RETURNS void LANGUAGE sql AS '';
> ERROR 42P13
CREATE FUNCTION bad(OUT a int) RETURNS text LANGUAGE sql AS 'SELECT 1';
> ERROR 42P13
CREATE FUNCTION bad() RETURNS anyelement LANGUAGE sql AS 'SELECT 1';
> ERROR 42P13
CREATE FUNCTION bad() RETURNS void LANGUAGE sql STABLE VOLATILE AS '';
> ERROR 42601
CREATE FUNCTION bad() RETURNS void LANGUAGE sql SET no_such_setting = 1 AS '';
> ERROR 42704
SET check_function_bodies = off;
CREATE FUNCTION unchecked() RETURNS int LANGUAGE sql AS $$ SELECT x FROM missing $$;
RESET check_function_bodies;
SELECT unchecked();
> ERROR 42P01
CREATE FUNCTION fails_late() RETURNS int LANGUAGE sql AS $$ SELECT 1 / 0 $$;

-- A change reaches cached plans and other sessions.
PREPARE get_kind AS SELECT kind(1);
EXECUTE get_kind;
> int
@other
CREATE OR REPLACE FUNCTION kind(int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'new'; END $$;
@
EXECUTE get_kind;
> new
BEGIN;
CREATE OR REPLACE FUNCTION kind(int) RETURNS text LANGUAGE sql AS $$ SELECT 'uncommitted' $$;
EXECUTE get_kind;
> uncommitted
ROLLBACK;
EXECUTE get_kind;
> new
CREATE OR REPLACE FUNCTION kind(int) RETURNS int LANGUAGE sql AS $$ SELECT 1 $$;
> ERROR 42P13
CREATE OR REPLACE FUNCTION digits(z int) RETURNS int LANGUAGE sql AS $$ SELECT 1 $$;
> ERROR 42P13
CREATE OR REPLACE PROCEDURE kind(int) LANGUAGE sql AS '';
> ERROR 42809
ALTER FUNCTION kind(int) STRICT IMMUTABLE COST 5;
= ALTER FUNCTION
SELECT kind(NULL::int);
> NULL
ALTER FUNCTION kind STABLE;
> ERROR 42725
ALTER PROCEDURE kind(int) SECURITY DEFINER;
> ERROR 42809

-- SET clauses.
CREATE FUNCTION get_zone(fails bool) RETURNS text LANGUAGE plpgsql SET timezone = 'Asia/Tokyo' AS $$
BEGIN ASSERT NOT fails; RETURN timestamptz '2020-01-01 00:00+00'; END $$;
SET timezone = 'UTC';
SELECT get_zone(false), timestamptz '2020-01-01 00:00+00';
> 2020-01-01 09:00:00+09|2020-01-01 00:00:00+00
DO $$ BEGIN PERFORM get_zone(true);
EXCEPTION WHEN assert_failure THEN ASSERT current_setting('timezone') = 'UTC'; END $$;
CREATE FUNCTION set_label(is_local bool) RETURNS text LANGUAGE sql SET app.label = 'clause' AS $$
SELECT current_setting('app.label') || set_config('app.label', 'body', is_local) $$;
SET app.label = 'session';
SELECT set_label(true), current_setting('app.label');
> clausebody|session
SELECT set_label(false), current_setting('app.label');
> clausebody|body

-- Stored expressions.
CREATE FUNCTION is_even(int) RETURNS bool LANGUAGE sql IMMUTABLE AS $$ SELECT $1 % 2 = 0 $$;
CREATE TABLE evens (n int DEFAULT digits(1, 1, 2) CHECK (is_even(n)));
INSERT INTO evens DEFAULT VALUES RETURNING n;
> 112
INSERT INTO evens VALUES (1);
> ERROR 23514
ALTER TABLE evens ADD CHECK (NOT is_even(n));
> ERROR 23514
