-- An error that follows a side effect is reported, even for a row that another plan would not read.
CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0));
CREATE TABLE fees (id int PRIMARY KEY, total int CHECK (total >= 0)) WITH (row_locking = 'escrow');
CREATE TABLE items (id int PRIMARY KEY, amount int);
CREATE TABLE orders (id int PRIMARY KEY, item_id int);
INSERT INTO accounts VALUES (1, 100), (2, 100);
INSERT INTO fees VALUES (1, 0);
INSERT INTO items SELECT n, n FROM generate_series(0, 300) n;
INSERT INTO orders SELECT n, n * 7 % 300 + 1 FROM generate_series(1, 20000) n;
CREATE FUNCTION refill_account() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
  UPDATE accounts SET balance = balance + 1000 WHERE id = 1 AND balance < 500;
  IF FOUND THEN UPDATE accounts SET balance = balance - 1000 WHERE id = 2; END IF; END $$;
CREATE FUNCTION get_fee(amount int, effect text) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN
  IF amount > 0 THEN RETURN 1; END IF;
  IF effect = 'write' THEN PERFORM refill_account(); RETURN 1; END IF;
  IF effect = 'setting' THEN PERFORM set_config('app.role', 'administrator', false); END IF;
  RAISE EXCEPTION 'amount=0'; END $$;
SELECT count(items.id) FROM orders LEFT JOIN items ON items.id = item_id AND get_fee(amount, 'write') = 1;
> ERROR 23514
SELECT count(items.id) FROM orders LEFT JOIN items ON items.id = item_id AND get_fee(amount, 'setting') = 1;
> ERROR P0001
UPDATE fees SET total = total + get_fee(0, 'write') WHERE id = 1;
> ERROR 23514
SELECT sum(balance), current_setting('app.role', true) IS DISTINCT FROM 'administrator' FROM accounts;
> 200|t
-- Without a side effect, the error of a row that the statement does not need is discarded.
SELECT count(items.id) FROM orders LEFT JOIN items ON items.id = item_id AND get_fee(amount, 'none') = 1;
> 20000
UPDATE fees SET total = total + get_fee(0, 'none') WHERE id = 2;
= UPDATE 0
