CREATE TABLE accounts (id int PRIMARY KEY, owner text, balance numeric(10, 2) CHECK (balance >= 0));
INSERT INTO accounts VALUES (1, 'ann', 10), (2, 'bob', 20), (3, 'cy', 30);

-- Declarations, scopes and conversions.
CREATE FUNCTION scopes(n int) RETURNS text LANGUAGE plpgsql AS $$
<<top>>
DECLARE
  n int := n + 1;
  first ALIAS FOR $1;
  amount accounts.balance%TYPE := 1.005;
  same amount%TYPE DEFAULT '2.999';
  "Flag" CONSTANT bool NOT NULL = 'yes';
  query int := '4'::text;
BEGIN
  DECLARE n text := 'inner'; BEGIN
    top.n := top.n * 10;
    query = query + 0.6;
    RETURN concat_ws(',', n, top.n, scopes.n, first, amount, same, "Flag", query); -- ; END
  END;
END top $$;
SELECT scopes(1), scopes(2);
> inner,20,1,1,1.01,3.00,t,5|inner,30,2,2,1.01,3.00,t,5
DO $$ DECLARE n CONSTANT int := 1; BEGIN n := 2; END $$;
> ERROR 22005
DO $$ DECLARE n int NOT NULL := 1; BEGIN n := NULL; END $$;
> ERROR 22004
DO $$ DECLARE n int; n int; BEGIN END $$;
> ERROR 42601
DO $$ DECLARE n no_such_type; BEGIN END $$;
> ERROR 42704
DO $$ DECLARE t varchar(2); BEGIN t := 'abc'; END $$;
> ERROR 22001
DO $$ BEGIN missing := 1; END $$;
> ERROR 42601
DO $$ BEGIN IF true THEN END; END $$;
> ERROR 42601
DO $$ BEGIN EXIT; END $$;
> ERROR 42601
DO $$ BEGIN IF false THEN PERFORM x FROM missing; PERFORM 1 / 0; END IF; END $$;
= DO
DO $$ DECLARE id int; BEGIN PERFORM id FROM accounts; END $$;
> ERROR 42702
CREATE FUNCTION prefer_variable(id int) RETURNS bigint LANGUAGE plpgsql AS $$
#variable_conflict use_variable
BEGIN RETURN (SELECT sum(id) FROM accounts); END $$;
SELECT prefer_variable(100);
> 300

-- Control structures.
CREATE FUNCTION loops() RETURNS text LANGUAGE plpgsql AS $$
DECLARE result text := ''; n int := 0; numbers int[] := '{5,NULL,6}';
BEGIN
  <<outer_loop>> FOR i IN REVERSE 9..1 BY 3 LOOP
    FOR j IN 1..9 LOOP
      CONTINUE outer_loop WHEN j = 3;
      EXIT outer_loop WHEN i = 3;
      result := result || i || j || ' ';
    END LOOP;
  END LOOP;
  WHILE n < 4 LOOP
    n := n + 1;
    CASE n WHEN 1, 2 THEN result := result || 'a'; WHEN 3 THEN CONTINUE; ELSE result := result || 'b'; END CASE;
    IF n = 1 THEN NULL; ELSIF n = 2 THEN result := result || '!'; ELSE result := result || '?'; END IF;
  END LOOP;
  FOREACH n IN ARRAY numbers LOOP numbers := '{}'; result := result || coalesce(n, 0); END LOOP;
  <<block>> BEGIN LOOP EXIT block; END LOOP; result := 'unreachable'; END;
  FOR i IN 2147483646..2147483647 LOOP result := result || '.'; END LOOP;
  FOR i IN 1..0 LOOP END LOOP;
  RETURN result || FOUND;
END $$;
SELECT loops();
> 91 92 61 62 aa!b?506..false
DO $$ BEGIN CASE WHEN false THEN NULL; END CASE; END $$;
> ERROR 20000
DO $$ BEGIN FOR i IN 1..NULL LOOP END LOOP; END $$;
> ERROR 22004
CREATE FUNCTION factorial_of(n int) RETURNS numeric LANGUAGE plpgsql AS $$
BEGIN IF n = 0 THEN RETURN 1; ELSIF n IS NOT NULL THEN RETURN n * factorial_of(n - 1); END IF; END $$;
SELECT factorial_of(25);
> 15511210043330985984000000
SELECT factorial_of(NULL);
> ERROR 2F005
SELECT factorial_of(-1);
> ERROR 54001

-- Rows, records and arrays.
CREATE FUNCTION records() RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE account accounts%ROWTYPE; r record; a text := 'a'; b text := 'b'; list accounts[]; numbers int[];
BEGIN
  RETURN NEXT account IS NULL;
  account.balance := 1;
  RETURN NEXT account::text;
  SELECT * INTO account FROM accounts WHERE id = 2;
  account.owner := upper(account.owner);
  r := account;
  RETURN NEXT r.owner;
  SELECT 1 AS owner, account.* INTO r;
  RETURN NEXT r::text;
  SELECT b, a INTO a, b;
  RETURN NEXT a || b;
  SELECT INTO r id, owner FROM accounts WHERE false;
  RETURN NEXT r::text;
  account := ROW(4.4, 5, '6');
  list[1] := account;
  list[2].owner := 'second';
  RETURN NEXT list;
  numbers[1] := 1; numbers[4] := 4; numbers[2] := numbers[4] + 1;
  RETURN NEXT numbers;
  FOR r IN SELECT id, owner AS name FROM accounts WHERE id < 3 ORDER BY id LOOP RETURN NEXT to_jsonb(r); END LOOP;
END $$;
SELECT records();
> true
> (,,1.00)
> BOB
> (1,2,BOB,20.00)
> ba
> (,)
> {"(4,5,6.00)","(,second,)"}
> {1,5,NULL,4}
> {"id": 1, "name": "ann"}
> {"id": 2, "name": "bob"}
DO $$ DECLARE r record; BEGIN PERFORM r.id; END $$;
> ERROR 55000
DO $$ DECLARE r accounts; BEGIN r.missing := 1; END $$;
> ERROR 42703
DO $$ DECLARE r record; BEGIN r := 1; END $$;
> ERROR 0A000

CREATE FUNCTION append_values(INOUT t text, INOUT list text[], OUT erased text) LANGUAGE plpgsql AS $$
BEGIN
  FOR i IN 1..3 LOOP t := t || t; list := list || list[1]; list := array_append(list, NULL); END LOOP;
  erased := t;
  erased := erased || list[3];
END $$;
SELECT *, append_values(NULL, NULL) FROM append_values('abc', '{first}');
> abcabcabcabcabcabcabcabc|{first,first,NULL,first,NULL,first,NULL}|NULL|(,"{NULL,NULL,NULL,NULL,NULL,NULL}",)

-- INTO, FOUND and ROW_COUNT.
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM accounts WHERE false; END $$;
> ERROR P0002
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM accounts; END $$;
> ERROR P0003
DO $$ DECLARE n int; BEGIN UPDATE accounts SET owner = owner RETURNING id INTO n; END $$;
> ERROR P0003
DO $$ DECLARE n int; BEGIN DELETE FROM accounts INTO n; END $$;
> ERROR 42601
DO $$ DECLARE n int; BEGIN n := id FROM accounts; END $$;
> ERROR 21000
DO $$ BEGIN SELECT 1; END $$;
> ERROR 42601
CREATE FUNCTION counts() RETURNS TABLE (is_found bool, row_count bigint) LANGUAGE plpgsql AS $$
DECLARE minimum int := 2;
BEGIN
  UPDATE accounts SET owner = owner WHERE id >= minimum;
  GET DIAGNOSTICS row_count = ROW_COUNT; is_found := FOUND; RETURN NEXT;
  PERFORM FROM accounts WHERE false;
  EXECUTE 'SELECT * FROM accounts';
  GET DIAGNOSTICS row_count = ROW_COUNT; is_found := FOUND; RETURN NEXT;
  -- The query of a loop sees neither later values of variables nor later writes.
  FOR row_count IN SELECT id FROM accounts WHERE id + 0 >= minimum ORDER BY id LOOP
    minimum := 100;
    INSERT INTO accounts VALUES (row_count + 100);
    RETURN NEXT;
  END LOOP;
  RETURN QUERY DELETE FROM accounts WHERE id > 100 RETURNING FOUND, id::bigint;
  RETURN QUERY EXECUTE 'SELECT $1, $2 + 1' USING true, row_count;
END $$;
SELECT * FROM counts();
> t|2
> f|3
> f|2
> f|3
> t|102
> t|103
> t|4
CREATE FUNCTION wrong_query() RETURNS SETOF bigint LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT 1; END $$;
SELECT wrong_query();
> ERROR 42804
CREATE FUNCTION wrong_row() RETURNS accounts LANGUAGE plpgsql AS $$ BEGIN RETURN ROW(1, 2); END $$;
SELECT wrong_row();
> ERROR 42804
CREATE OR REPLACE FUNCTION wrong_row() RETURNS accounts LANGUAGE plpgsql AS $$ BEGIN RETURN ROW(1.5, 'a'::text, NULL); END $$;
SELECT wrong_row();
> ERROR 42804
CREATE FUNCTION bad(OUT n int) LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$;
> ERROR 42804

-- Dynamic statements and DDL.
DO $$ DECLARE n bigint; r record;
BEGIN
  FOR i IN 1..2 LOOP
    EXECUTE format('CREATE TABLE scratch (v %s); INSERT INTO scratch VALUES (%s)', (ARRAY['int', 'text'])[i], i);
    SELECT count(*) INTO n FROM scratch WHERE v::int = i;
    EXECUTE 'SELECT $1 + $2 AS total' INTO STRICT r USING n, i;
    ASSERT r.total = i + 1;
    DROP TABLE scratch;
  END LOOP;
END $$;
DO $$ BEGIN EXECUTE NULL; END $$;
> ERROR 22004
DO $$ DECLARE n int; BEGIN EXECUTE 'SELECT n'; END $$;
> ERROR 42703
DO $$ BEGIN EXECUTE 'COMMIT'; END $$;
> ERROR 0A000
DO $$ BEGIN SAVEPOINT s; END $$;
> ERROR 0A000
DO $$ BEGIN COPY accounts TO STDOUT; END $$;
> ERROR 0A000
DO $$ BEGIN CREATE INDEX CONCURRENTLY ON accounts (owner); END $$;
> ERROR 25001
DO $$ BEGIN LOCK TABLE accounts; SET LOCAL lock_timeout = 1000; END $$;

-- Errors. A handler sees the variables of the failed block, without its writes.
CREATE FUNCTION withdraw(amount numeric) RETURNS text LANGUAGE plpgsql AS $$
DECLARE step int := 0; name text; relation text;
BEGIN
  UPDATE accounts SET balance = balance + amount WHERE id = 2;
  step := 1;
  UPDATE accounts SET balance = balance - amount WHERE id = 1;
  RETURN 'done';
EXCEPTION
  WHEN division_by_zero OR SQLSTATE '22003' THEN RETURN 'overflow';
  WHEN integrity_constraint_violation THEN
    GET STACKED DIAGNOSTICS name = CONSTRAINT_NAME, relation = TABLE_NAME;
    RETURN concat_ws(' ', SQLSTATE, step, name, relation, (SELECT balance FROM accounts WHERE id = 2));
END $$;
SELECT withdraw(4), withdraw(100), withdraw(1e20);
> done|23514 1 accounts_balance_check accounts 24.00|overflow
SELECT balance FROM accounts ORDER BY id;
> 6.00
> 24.00
> 30.00
CREATE FUNCTION describe_error(body text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE detail text; hint text; context text;
BEGIN
  EXECUTE format('DO %L', 'BEGIN ' || body || '; END');
EXCEPTION WHEN OTHERS THEN
  GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL, hint = PG_EXCEPTION_HINT, context = PG_EXCEPTION_CONTEXT;
  RETURN concat_ws('/', SQLSTATE, SQLERRM, detail, hint, replace(context, E'\n', '/'));
END $$;
SELECT describe_error($b$RAISE '% is 100%% %', 1.50, NULL USING HINT = 'h', ERRCODE = 'unique_violation'$b$);
> 23505/1.50 is 100% <NULL>//h/PL/pgSQL function inline_code_block line 1 at RAISE/SQL statement "DO 'BEGIN RAISE ''% is 100%% %'', 1.50, NULL USING HINT = ''h'', ERRCODE = ''unique_violation''; END'"/PL/pgSQL function describe_error(text) line 4 at EXECUTE
SELECT describe_error($b$RAISE SQLSTATE '08006' USING DETAIL = 1 + 1$b$);
> 08006/08006/2//PL/pgSQL function inline_code_block line 1 at RAISE/SQL statement "DO 'BEGIN RAISE SQLSTATE ''08006'' USING DETAIL = 1 + 1; END'"/PL/pgSQL function describe_error(text) line 4 at EXECUTE
SELECT describe_error($b$RAISE 'a' USING MESSAGE = 'b'$b$);
> 42601/RAISE option already specified: MESSAGE///PL/pgSQL function inline_code_block line 1 at RAISE/SQL statement "DO 'BEGIN RAISE ''a'' USING MESSAGE = ''b''; END'"/PL/pgSQL function describe_error(text) line 4 at EXECUTE
SELECT describe_error('RAISE');
> 0Z002/RAISE without parameters cannot be used outside an exception handler///PL/pgSQL function inline_code_block line 1 at RAISE/SQL statement "DO 'BEGIN RAISE; END'"/PL/pgSQL function describe_error(text) line 4 at EXECUTE
SELECT describe_error('ASSERT false');
> ERROR P0004
DO $$ BEGIN RAISE admin_shutdown; END $$;
> ERROR 57P01
DO $$ BEGIN RAISE '%'; END $$;
> ERROR 42601
DO $$ BEGIN RAISE no_such_condition; END $$;
> ERROR 42704
DO $$ BEGIN PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN BEGIN RAISE 'inner'; EXCEPTION WHEN OTHERS THEN END; RAISE; END $$;
> ERROR 22012
DO $$ BEGIN CREATE TABLE undone (); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END $$;
SELECT * FROM undone;
> ERROR 42P01

-- Cursors.
CREATE FUNCTION read_cursors() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  bound CURSOR (low int, high int) FOR SELECT id, owner FROM accounts WHERE id BETWEEN low AND high ORDER BY id;
  unbound refcursor; n int; result text := '';
BEGIN
  FOR r IN bound(high := 3, low := 2) LOOP result := result || r.owner; END LOOP;
  OPEN bound(1, 3);
  OPEN unbound FOR EXECUTE 'SELECT generate_series(10, $1)' USING 15;
  DELETE FROM accounts WHERE id = 3;
  MOVE FORWARD 2 FROM bound;
  FETCH bound INTO n; result := result || n;
  FETCH RELATIVE 2 FROM unbound INTO n; result := result || n;
  FETCH NEXT FROM bound INTO n; result := result || (n IS NULL) || FOUND;
  MOVE ALL IN unbound; GET DIAGNOSTICS n = ROW_COUNT;
  CLOSE bound;
  RETURN result || n;
END $$;
SELECT read_cursors();
> bobcy311truefalse4
CREATE FUNCTION open_accounts(c refcursor, suffix text) RETURNS refcursor LANGUAGE plpgsql AS $$
BEGIN OPEN c FOR SELECT owner || suffix FROM accounts ORDER BY id; suffix := 'changed'; RETURN c; END $$;
BEGIN;
SELECT open_accounts('result', '!');
> result
FETCH ALL FROM result;
> ann!
> bob!
SELECT open_accounts('result', '?');
> ERROR 42P03
ROLLBACK;
DO $$ DECLARE c refcursor; BEGIN CLOSE c; END $$;
> ERROR 22004
DO $$ DECLARE c refcursor; BEGIN
  BEGIN OPEN c FOR SELECT 1; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END;
  MOVE c;
END $$;
> ERROR 34000

-- Procedures and transaction control.
CREATE TABLE events (n int PRIMARY KEY);
CREATE PROCEDURE add_events(last int, INOUT total int DEFAULT 0) LANGUAGE plpgsql AS $$
DECLARE i int;
BEGIN
  FOR i IN SELECT generate_series(coalesce(max(n), 0) + 1, last) FROM events LOOP
    INSERT INTO events VALUES (i);
    total := total + 12 / (7 - i);
    IF i % 2 = 0 THEN COMMIT; ELSE ROLLBACK; END IF;
  END LOOP;
END $$;
CALL add_events(2);
> 4
= CALL
DO $$ DECLARE total int := 100; BEGIN CALL add_events(total => total, last => 4); ASSERT total = 107; END $$;
CALL add_events(9);
> ERROR 22012
SELECT array_agg(n ORDER BY n) FROM events;
> {2,4,6}
DELETE FROM events;
BEGIN;
CALL add_events(1);
> ERROR 2D000
ROLLBACK;
SELECT 1 WHERE false; CALL add_events(1);
> ERROR 2D000
DO $$ BEGIN COMMIT; EXCEPTION WHEN division_by_zero THEN END $$;
> ERROR 2D000
DO $$ BEGIN EXECUTE 'CALL add_events(1)'; END $$;
> ERROR 2D000
DO $$ BEGIN CALL add_events(0, 1); END $$;
> ERROR 42601
CREATE FUNCTION commit_in_function() RETURNS void LANGUAGE plpgsql AS $$ BEGIN COMMIT; END $$;
SELECT commit_in_function();
> ERROR 2D000
CREATE PROCEDURE commit_as_owner() LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN COMMIT; END $$;
CALL commit_as_owner();
> ERROR 2D000
DO $$ BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
  COMMIT AND CHAIN;
  ASSERT current_setting('transaction_isolation') = 'repeatable read';
  ROLLBACK;
  ASSERT current_setting('transaction_isolation') = 'read committed';
END $$;
CREATE PROCEDURE split(n int, OUT half int, OUT remainder int) LANGUAGE sql AS $$ SELECT n / 2, n % 2 $$;
CALL split(7, NULL, NULL);
> 3|1
DO $$ DECLARE r accounts; BEGIN CALL split(7, r.id, r.id); ASSERT r.id = 1; END $$;
DO $$ DECLARE r record; BEGIN FOR r IN DELETE FROM accounts RETURNING id LOOP ROLLBACK; END LOOP; END $$;
> ERROR 55000
CALL split(7);
> ERROR 42883
CALL split((SELECT 1), NULL, NULL);
> ERROR 0A000
SELECT split(7);
> ERROR 42809
CALL scopes(1);
> ERROR 42809
CALL abs(1);
> ERROR 42809
