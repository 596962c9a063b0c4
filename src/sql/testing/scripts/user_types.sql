-- Enums.
CREATE TYPE status AS ENUM ('pending', 'posted', 'failed');
CREATE TYPE side AS ENUM ('debit', 'credit');
CREATE TABLE status (id int);
> ERROR 42710
CREATE TABLE transfers (id int PRIMARY KEY, state status DEFAULT 'pending', history status[]);
CREATE INDEX ON transfers (state) WHERE state <> 'failed';
INSERT INTO transfers VALUES (1, 'failed', '{pending}'), (2, 'posted', ARRAY['failed'::status, 'pending']), (3, DEFAULT, NULL);
INSERT INTO transfers VALUES (4, 'lost');
> ERROR 22P02
INSERT INTO transfers VALUES (4, 'debit'::side);
> ERROR 42804
INSERT INTO transfers VALUES (4, 'posted'::text);
> ERROR 42804
PREPARE count_from(status) AS SELECT count(*) FROM transfers WHERE state >= $1;
ALTER TYPE status ADD VALUE 'new' BEFORE 'pending';
ALTER TYPE status ADD VALUE 'held' AFTER 'pending';
ALTER TYPE status ADD VALUE 'held';
> ERROR 42710
ALTER TYPE status ADD VALUE IF NOT EXISTS 'held';
INSERT INTO transfers VALUES (4, 'held'), (5, 'new');
EXECUTE count_from('held');
> 3
SELECT array_agg(state ORDER BY state), min(state), pg_typeof(max(state)), enum_range(NULL::status), enum_last(NULL::side) FROM transfers;
> {new,pending,held,posted,failed}|new|status|{new,pending,held,posted,failed}|credit
SELECT id FROM transfers WHERE state IN ('new', 'posted') OR 'pending' = ANY (history) ORDER BY id;
> 1
> 2
> 5
SELECT id FROM transfers WHERE state = 'debit'::side;
> ERROR 42883
SELECT coalesce(state, 'debit'::side) FROM transfers;
> ERROR 42846
ALTER TABLE transfers DROP history;
ALTER TYPE status RENAME VALUE 'pending' TO 'waiting';
ALTER TYPE status RENAME TO transfer_state;
INSERT INTO transfers VALUES (6);
SELECT id, state::text, to_json(state), pg_typeof(state) FROM transfers WHERE state = 'waiting' ORDER BY id;
> 3|waiting|"waiting"|transfer_state
> 6|waiting|"waiting"|transfer_state
DROP TYPE transfer_state;
> ERROR 2BP01
DROP TYPE transfer_state CASCADE;
SELECT * FROM transfers WHERE id = 1;
> 1

-- Domains.
CREATE DOMAIN amount AS numeric(8, 2) DEFAULT 1 CHECK (VALUE > 0);
CREATE DOMAIN fee AS amount NOT NULL CHECK (VALUE BETWEEN 0 AND 10);
CREATE TABLE payments (id int PRIMARY KEY, total amount, charge fee);
INSERT INTO payments VALUES (1, 2.555, 3), (2, NULL, DEFAULT) RETURNING *, pg_typeof(total), pg_typeof(total + 1);
> 1|2.56|3.00|amount|numeric
> 2|NULL|1.00|amount|numeric
INSERT INTO payments VALUES (3, 1, NULL);
> ERROR 23502
INSERT INTO payments VALUES (3, 1, 0);
> ERROR 23514
UPDATE payments SET charge = charge + 8 WHERE id = 1;
> ERROR 23514
COPY payments FROM STDIN (FORMAT csv);
< 3,-1,1
> ERROR 23514
SELECT '{1,-1}'::amount[];
> ERROR 23514
ALTER DOMAIN amount ADD CONSTRAINT small CHECK (VALUE < 3);
> ERROR 23514
ALTER DOMAIN amount ADD CONSTRAINT small CHECK (VALUE < 3) NOT VALID;
SELECT 4::fee;
> ERROR 23514
ALTER DOMAIN amount DROP CONSTRAINT small;
ALTER DOMAIN amount SET NOT NULL;
> ERROR 23502
ALTER TABLE payments ADD tax fee;
SELECT sum(tax) FROM payments;
> 2.00
DROP DOMAIN amount;
> ERROR 2BP01
DROP DOMAIN side;
> ERROR 42809

-- Composite types.
CREATE TYPE posting AS (direction side, total amount);
CREATE TABLE journals (id int, first_posting posting);
INSERT INTO journals VALUES (1, '(debit,5)'), (2, ROW('credit', 7.001)), (3, NULL);
INSERT INTO journals VALUES (4, '(debit,-5)');
> ERROR 23514
INSERT INTO journals VALUES (4, ROW('debit', -5));
> ERROR 23514
SELECT j, (first_posting).total, to_json(j) FROM journals j ORDER BY first_posting DESC;
> (3,)|NULL|{"id":3,"first_posting":null}
> (2,"(credit,7.00)")|7.00|{"id":2,"first_posting":{"direction":"credit","total":7.00}}
> (1,"(debit,5.00)")|5.00|{"id":1,"first_posting":{"direction":"debit","total":5.00}}
ALTER TYPE posting ALTER ATTRIBUTE total TYPE text;
> ERROR 0A000
ALTER TYPE posting ADD ATTRIBUTE parent posting;
> ERROR 42P16
ALTER TYPE posting RENAME ATTRIBUTE total TO cents;
SELECT sum((first_posting).cents) FROM journals;
> 12.00
DROP TYPE journals;
> ERROR 2BP01
DROP TABLE journals;
ALTER TYPE posting ADD ATTRIBUTE note text, DROP ATTRIBUTE direction;
SELECT ('(1,x)'::posting).*;
> 1.00|x
