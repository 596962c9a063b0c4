@main
CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text);
CREATE TABLE holds (id int, amount int, reason text);
INSERT INTO accounts VALUES (1, 100, 'a'), (2, -5, 'b');
INSERT INTO holds VALUES (1, 30, 'card');
CREATE FUNCTION doubled(amount int) RETURNS int LANGUAGE sql AS 'SELECT amount * 2';
CREATE VIEW overdrawn AS SELECT * FROM accounts WHERE balance < 0;
CREATE VIEW available (account_id, amount) AS
  WITH held AS (SELECT id, sum(amount) FROM holds GROUP BY id)
  SELECT id, public.accounts.balance - coalesce(sum, 0) FROM accounts NATURAL LEFT JOIN held;
CREATE VIEW limits AS SELECT s.doubled, (a.amount > 0 OR false) IS NULL AS is_unknown
  FROM available a, LATERAL (SELECT doubled(a.amount::int)) s;
SELECT * FROM available WHERE account_id = 1;
> 1|70

-- Later DDL does not change what a view means.
ALTER TABLE accounts ADD sum int DEFAULT 1;
ALTER TABLE accounts RENAME balance TO cents;
ALTER TABLE accounts RENAME TO wallets;
ALTER FUNCTION doubled RENAME TO twice;
ALTER VIEW available RENAME COLUMN amount TO cents;
CREATE TABLE accounts (id int, balance int);
SELECT o, o.* FROM overdrawn o;
> (2,-5,b)|2|-5|b
SELECT * FROM limits ORDER BY 1;
> -10|f
> 140|f
SELECT w.id, o FROM wallets w LEFT JOIN overdrawn o USING (id) ORDER BY 1;
> 1|NULL
> 2|(2,-5,b)

CREATE OR REPLACE VIEW overdrawn AS SELECT id FROM wallets;
> ERROR 42P16
CREATE OR REPLACE VIEW overdrawn AS SELECT id, cents, note FROM wallets;
> ERROR 42P16
CREATE OR REPLACE VIEW overdrawn AS SELECT id, cents AS balance, note, 'x' AS extra FROM wallets WHERE id = 1;
SELECT * FROM overdrawn;
> 1|100|a|x
CREATE OR REPLACE VIEW wallets AS SELECT 1;
> ERROR 42809
CREATE VIEW repeated AS SELECT 1 AS a, 2 AS a;
> ERROR 42701
CREATE VIEW endless AS SELECT 1 AS a;
CREATE OR REPLACE VIEW endless AS SELECT a FROM endless;
SELECT * FROM endless;
> ERROR 42P17
DROP VIEW endless;

-- A view reads with the privileges of its owner.
CREATE USER analyst PASSWORD 'analyst';
GRANT SELECT ON overdrawn TO analyst;
@analyst analyst
SELECT id FROM overdrawn;
> 1
SELECT * FROM limits;
> ERROR 42501
@main
ALTER VIEW overdrawn SET (security_invoker = on);
@analyst analyst
SELECT id FROM overdrawn;
> ERROR 42501
@main

-- Dependencies.
ALTER TABLE holds DROP reason;
ALTER TABLE holds DROP amount;
> ERROR 2BP01
ALTER TABLE holds ALTER amount TYPE bigint;
> ERROR 0A000
DROP TABLE holds;
> ERROR 2BP01
DROP TABLE available;
> ERROR 42809
DROP FUNCTION twice;
> ERROR 2BP01
ALTER TABLE holds DROP amount CASCADE;
SELECT to_regclass('available'), to_regclass('limits'), to_regclass('overdrawn');
> NULL|NULL|overdrawn
ALTER TABLE holds ADD CHECK (twice(id) < 10), ALTER id SET DEFAULT twice(2);
INSERT INTO holds VALUES (5);
> ERROR 23514
DROP FUNCTION twice(int) CASCADE;
INSERT INTO holds VALUES (5), (DEFAULT) RETURNING id;
> 5
> NULL
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER skip_negative BEFORE INSERT ON holds FOR EACH ROW WHEN (NEW.id < 0) EXECUTE FUNCTION skip_row();
ALTER TABLE holds RENAME id TO wallet_id;
INSERT INTO holds VALUES (-1), (7) RETURNING *;
> 7
ALTER TABLE holds DROP wallet_id;
> ERROR 2BP01
DROP FUNCTION skip_row;
> ERROR 2BP01
ALTER TRIGGER skip_negative ON holds RENAME TO filter_rows;
DROP TRIGGER filter_rows ON holds;
DROP TRIGGER IF EXISTS filter_rows ON missing;
DROP FUNCTION IF EXISTS skip_row, missing(int);
DROP TABLE wallets CASCADE;
DROP USER analyst;
@main
CREATE TABLE owners (id int PRIMARY KEY, name text, label text GENERATED ALWAYS AS (id || name) STORED);
CREATE VIEW owner_names AS SELECT name FROM owners GROUP BY id;
ALTER TABLE owners DROP CONSTRAINT owners_pkey;
> ERROR 2BP01
