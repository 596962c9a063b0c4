@main
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL GENERATED ALWAYS AS (credits - debits) STORED CHECK (balance >= 0), credits int, debits int DEFAULT 0, note text);
CREATE INDEX ON accounts (balance);
INSERT INTO accounts (id, credits) VALUES (1, 10) RETURNING *;
> 1|10|10|0|NULL
INSERT INTO accounts VALUES (2, DEFAULT, 5, 1), (3, DEFAULT, 7, 2) RETURNING balance;
> 4
> 5
INSERT INTO accounts VALUES (4, 1, 1, 0);
> ERROR 428C9
INSERT INTO accounts (id) VALUES (4);
> ERROR 23502
UPDATE accounts SET balance = 1;
> ERROR 428C9
UPDATE accounts SET balance = DEFAULT, note = 'n' WHERE id = 1 RETURNING balance;
> 10
UPDATE accounts SET debits = debits + 11 WHERE id = 1;
> ERROR 23514
UPDATE accounts SET debits = debits + 1 WHERE id = 1 RETURNING balance;
> 9
INSERT INTO accounts (id, credits) VALUES (2, 3) ON CONFLICT (id) DO UPDATE SET credits = accounts.credits + excluded.balance RETURNING balance;
> 7
SELECT id FROM accounts WHERE balance IN (4, 9, 10);
> 1
SELECT attname, attgenerated, atthasdef FROM pg_attribute WHERE attrelid = 'accounts'::regclass AND attnum IN (2, 4) ORDER BY attnum;
> balance|s|t
> debits||t
SELECT is_generated, column_default FROM information_schema.columns WHERE table_name = 'accounts' AND column_name = 'balance';
> ALWAYS|NULL
COPY accounts (balance) FROM STDIN;
> ERROR 42P10
ALTER TABLE accounts ADD turnover int NOT NULL GENERATED ALWAYS AS (credits + debits + id) STORED UNIQUE;
> ERROR 23505
ALTER TABLE accounts ADD turnover int NOT NULL GENERATED ALWAYS AS (credits + debits) STORED;
ALTER TABLE accounts ADD invalid int GENERATED ALWAYS AS (balance + 1) STORED;
> ERROR 42P17
ALTER TABLE accounts ADD invalid float8 GENERATED ALWAYS AS (random()) STORED;
> ERROR 42P17
ALTER TABLE accounts ADD invalid int DEFAULT 1 GENERATED ALWAYS AS (id) STORED;
> ERROR 42601
ALTER TABLE accounts ADD invalid int GENERATED ALWAYS AS (id) STORED REFERENCES accounts ON DELETE SET NULL;
> ERROR 42601
ALTER TABLE accounts ALTER balance SET DEFAULT 1;
> ERROR 42601
ALTER TABLE accounts ALTER credits TYPE bigint;
> ERROR 0A000
ALTER TABLE accounts ALTER balance TYPE numeric(10, 2);
ALTER TABLE accounts RENAME credits TO credited;
UPDATE accounts SET credited = credited + 1;
SELECT id, balance, turnover FROM accounts ORDER BY id;
> 1|10.00|12
> 2|8.00|10
> 3|6.00|10
CREATE TABLE with_expressions (LIKE accounts INCLUDING GENERATED);
INSERT INTO with_expressions (id, credited, debits) VALUES (1, 3, 2) RETURNING balance, turnover;
> 1.00|5
CREATE TABLE without_expressions (LIKE accounts INCLUDING DEFAULTS);
INSERT INTO without_expressions SELECT * FROM accounts WHERE id = 1 RETURNING balance;
> 10.00
CREATE FUNCTION double_credits() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.credited := NEW.credited * 2; NEW.balance := -1; RETURN NEW; END';
CREATE TRIGGER double_credits BEFORE INSERT OR UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION double_credits();
UPDATE accounts SET note = 'doubled' WHERE id = 1 RETURNING balance;
> 21.00
SELECT id FROM accounts WHERE balance = 21;
> 1
DROP TRIGGER double_credits ON accounts;
ALTER TABLE accounts ALTER turnover DROP EXPRESSION;
ALTER TABLE accounts ALTER turnover DROP EXPRESSION;
> ERROR 55000
UPDATE accounts SET turnover = 0 WHERE id = 1 RETURNING turnover;
> 0
ALTER TABLE accounts DROP debits;
> ERROR 2BP01
ALTER TABLE accounts DROP debits CASCADE;
SELECT * FROM accounts WHERE id = 1;
> 1|22|doubled|0

CREATE TABLE events (body jsonb, id int GENERATED ALWAYS AS ((body ->> 'id')::int) STORED PRIMARY KEY, account int GENERATED ALWAYS AS ((body ->> 'account')::int) STORED REFERENCES accounts);
INSERT INTO events VALUES ('{"id": 1, "account": 1}');
UPDATE events SET body = '{"id": 1, "account": 9}';
> ERROR 23503
UPDATE events SET body = '{"id": 2, "account": 2}';
SELECT account FROM events WHERE id = 2;
> 2
-- An update keeps a generated column whose inputs it does not assign.
CREATE TABLE shares (id int PRIMARY KEY, total numeric, note text, part numeric(9, 0) GENERATED ALWAYS AS (total / 3) STORED UNIQUE);
INSERT INTO shares VALUES (1, 10);
ALTER TABLE shares ALTER part TYPE numeric(9, 2);
UPDATE shares SET id = 2;
SELECT id, part FROM shares WHERE part = 3;
> 2|3.00
UPDATE shares SET total = total RETURNING part;
> 3.33
