@main
CREATE TABLE payouts (id int PRIMARY KEY, status text);
INSERT INTO payouts SELECT generate_series(1, 4), 'new';
CREATE SEQUENCE numbers;

-- Cursors compute a row when it is fetched, whatever runs in between.
BEGIN;
DECLARE first_numbers CURSOR FOR SELECT nextval('numbers') FROM payouts;
DECLARE second_numbers CURSOR FOR SELECT nextval('numbers') FROM payouts;
FETCH first_numbers;
> 1
FETCH second_numbers;
> 2
SAVEPOINT before_query;
SELECT nextval('numbers');
> 3
ROLLBACK TO before_query;
FETCH first_numbers;
> 4
COMMIT;

-- Each has the snapshot and the own writes of its DECLARE.
BEGIN;
DECLARE before_writes CURSOR FOR SELECT id, status FROM payouts ORDER BY id;
UPDATE payouts SET status = 'held' WHERE id = 2;
DECLARE between_writes CURSOR FOR SELECT id, status FROM payouts ORDER BY id;
FETCH between_writes;
> 1|new
DELETE FROM payouts WHERE id < 4;
@other
UPDATE payouts SET status = 'paid' WHERE id = 4;
@main
FETCH 2 before_writes;
> 1|new
> 2|new
FETCH ALL between_writes;
> 2|held
> 3|new
> 4|new
= FETCH 3
ROLLBACK;

-- A cursor survives the error of another statement, but not its own.
BEGIN;
DECLARE shares CURSOR FOR SELECT 6 / (3 - id) FROM generate_series(1, 4) AS id;
SAVEPOINT before_fetch;
FETCH shares;
> 3
SELECT missing_column;
> ERROR 42703
ROLLBACK TO before_fetch;
FETCH shares;
> 6
FETCH shares;
> ERROR 22012
ROLLBACK TO before_fetch;
FETCH shares;
> ERROR 55000
ROLLBACK;

-- A session cannot change a table under its own cursor.
BEGIN;
DECLARE pending CURSOR FOR SELECT id FROM payouts;
SAVEPOINT before_change;
TRUNCATE payouts;
> ERROR 55006
ROLLBACK TO before_change;
ALTER TABLE payouts DROP status;
> ERROR 55006
ROLLBACK TO before_change;
CREATE INDEX ON payouts (status);
> ERROR 55006
ROLLBACK TO before_change;
DROP TABLE payouts;
> ERROR 55006
ROLLBACK TO before_change;
COMMENT ON TABLE payouts IS 'in use';
CLOSE pending;
TRUNCATE payouts;
ROLLBACK;

-- A cursor keeps its literals, and evaluates with the current settings.
BEGIN;
DECLARE days CURSOR FOR SELECT timestamptz '2024-01-31 17:00', to_timestamp(72000 + id)::date FROM payouts;
FETCH days;
> 2024-01-31 17:00:00+00|1970-01-01
SET LOCAL TIME ZONE 'Asia/Tokyo';
FETCH days;
> 2024-02-01 02:00:00+09|1970-01-02
COMMIT;

-- A holdable cursor outlives only a successful commit.
CREATE TABLE postings (payout_id int REFERENCES payouts DEFERRABLE INITIALLY DEFERRED);
BEGIN;
INSERT INTO postings VALUES (9);
DECLARE report CURSOR WITH HOLD FOR SELECT * FROM postings;
COMMIT;
> ERROR 23503
FETCH report;
> ERROR 34000
BEGIN;
DECLARE report CURSOR WITH HOLD FOR SELECT 1;
PREPARE TRANSACTION 'with_cursor';
> ERROR 0A000
DECLARE report CURSOR WITH HOLD FOR SELECT * FROM payouts FOR UPDATE;
> ERROR 0A000

-- A cursor that a deferred trigger opens ends with the transaction too.
CREATE FUNCTION open_payouts() RETURNS trigger LANGUAGE plpgsql
AS $$ DECLARE c refcursor := 'late'; BEGIN OPEN c FOR SELECT id FROM payouts; MOVE c; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER open_payouts AFTER INSERT ON postings INITIALLY DEFERRED
FOR EACH ROW EXECUTE FUNCTION open_payouts();
BEGIN ISOLATION LEVEL SERIALIZABLE;
INSERT INTO postings VALUES (1);
COMMIT;
FETCH late;
> ERROR 34000

DECLARE held NO SCROLL CURSOR WITH HOLD FOR SELECT 1;
PREPARE read_payout (bigint) AS SELECT * FROM payouts WHERE id = $1 AND status = $2;
SELECT name, left(statement, 12), is_holdable, is_scrollable, creation_time < now() FROM pg_cursors WHERE name <> '';
> held|DECLARE held|t|f|t
SELECT name, left(statement, 7), parameter_types, from_sql, prepare_time < now() FROM pg_prepared_statements;
> read_payout|PREPARE|{bigint,text}|t|t
