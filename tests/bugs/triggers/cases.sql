-- case: restarted_cascade_fires_row_triggers_twice
-- A referential action waits for a child row that another transaction deletes, and then scans again. TriggerQueue::RunAction
-- (sql/executor/trigger_queue.cc) assumes that no processed row still matches the old key. A row does if the new key is equal with
-- another representation, or if a BEFORE trigger has skipped the row. Its triggers then fire twice, and both of their writes commit.
CREATE TABLE accounts (id numeric PRIMARY KEY);
CREATE TABLE holds (id int PRIMARY KEY, account_id numeric REFERENCES accounts ON UPDATE CASCADE ON DELETE CASCADE);
CREATE TABLE events (operation text, hold_id int);
CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events VALUES (TG_OP, OLD.id); RETURN NULL; END $$;
CREATE TRIGGER record_update AFTER UPDATE ON holds FOR EACH ROW EXECUTE FUNCTION record_event();
CREATE TRIGGER skip_deletion BEFORE DELETE ON holds FOR EACH ROW WHEN (OLD.id < 10) EXECUTE FUNCTION record_event();
-- Account 2 is the control: no other transaction deletes one of its holds.
INSERT INTO accounts VALUES (1), (2);
INSERT INTO holds VALUES (1, 1), (2, 2), (10, 1);
/* session 2 */ BEGIN; DELETE FROM holds WHERE id = 10;
UPDATE accounts SET id = round(id, 2);
/* session 2 */ COMMIT;
SELECT hold_id FROM events WHERE operation = 'UPDATE';
-- expected: SELECT 2 [('1',), ('2',)]
-- actual: SELECT 3 [('1',), ('1',), ('2',)]
INSERT INTO holds VALUES (10, 1);
/* session 2 */ BEGIN; DELETE FROM holds WHERE id = 10;
DELETE FROM accounts;
/* session 2 */ COMMIT;
SELECT hold_id FROM events WHERE operation = 'DELETE';
-- expected: SELECT 2 [('1',), ('2',)]
-- actual: SELECT 3 [('1',), ('1',), ('2',)]

-- case: set_constraints_skips_checks_that_trigger_defers
-- SET CONSTRAINTS ALL IMMEDIATE succeeds beside a violated foreign key, because an earlier deferred trigger runs SET CONSTRAINTS ALL
-- DEFERRED. DeferredChecks::RunEvents (sql/executor/deferred_checks.cc) reads the mode again for each event; PostgreSQL selects all
-- events before it runs the first. COMMIT still runs the remaining checks.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE postings (account_id int REFERENCES accounts DEFERRABLE INITIALLY DEFERRED);
CREATE FUNCTION defer_constraints() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET CONSTRAINTS ALL DEFERRED; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER defer_constraints AFTER INSERT ON accounts DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION defer_constraints();
-- The first transaction is the control: it queues no trigger event.
BEGIN; INSERT INTO postings VALUES (2);
SET CONSTRAINTS ALL IMMEDIATE;
-- expected: ERROR 23503
ROLLBACK;
BEGIN; INSERT INTO accounts VALUES (1); INSERT INTO postings VALUES (2);
SET CONSTRAINTS ALL IMMEDIATE;
-- expected: ERROR 23503
-- actual: SET CONSTRAINTS
ROLLBACK;

-- case: restarted_cascade_writes_moved_and_processed_rows_once
-- The repeated scan must omit the processed rows, and still reach the row whose primary key another transaction has changed.
CREATE TABLE accounts (id numeric PRIMARY KEY);
CREATE TABLE holds (account_id numeric REFERENCES accounts ON UPDATE CASCADE, id int, update_count int DEFAULT 0, PRIMARY KEY (account_id, id));
CREATE FUNCTION count_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.update_count := OLD.update_count + 1; RETURN NEW; END $$;
CREATE TRIGGER count_update BEFORE UPDATE OF account_id ON holds FOR EACH ROW EXECUTE FUNCTION count_update();
INSERT INTO accounts VALUES (1);
INSERT INTO holds SELECT 1, generate_series(1, 10);
/* session 2 */ BEGIN; UPDATE holds SET id = 0 WHERE id = 5;
UPDATE accounts SET id = round(id, 2);
/* session 2 */ COMMIT;
SELECT account_id::text, update_count, count(*) FROM holds GROUP BY 1, 2;
-- expected: SELECT 1 [('1.00', '1', '10')]
-- actual: SELECT 2 [('1.00', '1', '1'), ('1.00', '2', '9')]

-- case: restarted_cascade_omits_child_at_processed_key
-- Another transaction changes the primary key of hold 5, so only the repeated scan reaches it. A trigger has by then moved it to the
-- key of a processed row. TriggerQueue::IsProcessedRow (sql/executor/trigger_queue.cc) omits it, and it commits without a parent.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE holds (id int PRIMARY KEY, account_id int REFERENCES accounts ON UPDATE CASCADE);
CREATE FUNCTION renumber_holds() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE holds SET id = 100 WHERE id = 1; UPDATE holds SET id = 1 WHERE id = 0; RETURN NEW; END $$;
CREATE TRIGGER renumber_holds BEFORE UPDATE OF account_id ON holds FOR EACH ROW WHEN (OLD.id = 6) EXECUTE FUNCTION renumber_holds();
INSERT INTO accounts VALUES (1);
INSERT INTO holds VALUES (1, 1), (5, 1), (6, 1);
/* session 2 */ BEGIN; UPDATE holds SET id = 0 WHERE id = 5;
UPDATE accounts SET id = 2;
/* session 2 */ COMMIT;
SELECT id, account_id FROM holds;
-- expected: SELECT 3 [('1', '2'), ('100', '2'), ('6', '2')]
-- actual: SELECT 3 [('1', '1'), ('100', '2'), ('6', '2')]

-- case: restarted_cascade_repeats_row_that_trigger_moves
-- The action records the old key of a processed row. If a trigger changes its primary key, and the new parent key equals the old one,
-- the repeated scan updates the row again.
CREATE TABLE accounts (id numeric PRIMARY KEY);
CREATE TABLE holds (id int PRIMARY KEY, account_id numeric REFERENCES accounts ON UPDATE CASCADE);
CREATE FUNCTION change_id() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.id := OLD.id + 100; RETURN NEW; END $$;
CREATE TRIGGER change_id BEFORE UPDATE ON holds FOR EACH ROW EXECUTE FUNCTION change_id();
-- Account 2 is the control: no other transaction deletes one of its holds.
INSERT INTO accounts VALUES (1), (2);
INSERT INTO holds VALUES (1, 1), (2, 2), (10, 1);
/* session 2 */ BEGIN; DELETE FROM holds WHERE id = 10;
UPDATE accounts SET id = round(id, 2);
/* session 2 */ COMMIT;
SELECT id FROM holds;
-- expected: SELECT 2 [('101',), ('102',)]
-- actual: SELECT 2 [('102',), ('201',)]

-- case: nested_set_constraints_runs_outer_events
-- SET CONSTRAINTS in a deferred trigger, even with DEFERRED, runs the events that the outer DeferredEvents::RunEvents
-- (sql/executor/deferred_events.cc) has selected. The later check then precedes the trigger's write, and misses its violation.
CREATE TABLE accounts (id int CONSTRAINT unique_id UNIQUE DEFERRABLE, balance int);
CREATE FUNCTION charge_fee() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET CONSTRAINTS unique_id DEFERRED; UPDATE accounts SET balance = balance - 1; RETURN NULL; END $$;
CREATE FUNCTION check_balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF EXISTS (SELECT FROM accounts WHERE balance < 0) THEN RAISE check_violation; END IF; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER charge_fee AFTER INSERT ON accounts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION charge_fee();
CREATE CONSTRAINT TRIGGER check_balance AFTER INSERT ON accounts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_balance();
BEGIN; INSERT INTO accounts VALUES (1, 0);
SET CONSTRAINTS ALL IMMEDIATE;
-- expected: ERROR 23514
-- actual: SET CONSTRAINTS
COMMIT;
SELECT balance FROM accounts;
-- expected: SELECT 0
-- actual: SELECT 1 [('-1',)]

-- case: restarted_cascade_repeats_row_in_other_partition
-- As restarted_cascade_repeats_row_that_trigger_moves, for a row that changes its partition.
CREATE TABLE accounts (id numeric PRIMARY KEY);
CREATE TABLE holds (id int PRIMARY KEY, account_id numeric REFERENCES accounts ON UPDATE CASCADE) PARTITION BY RANGE (id);
CREATE TABLE low_holds PARTITION OF holds FOR VALUES FROM (0) TO (100);
CREATE TABLE other_holds PARTITION OF holds DEFAULT;
CREATE FUNCTION change_id() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.id := OLD.id + 100; RETURN NEW; END $$;
CREATE TRIGGER change_id BEFORE UPDATE ON holds FOR EACH ROW EXECUTE FUNCTION change_id();
INSERT INTO accounts VALUES (1);
INSERT INTO holds VALUES (1, 1), (10, 1);
/* session 2 */ BEGIN; DELETE FROM holds WHERE id = 10;
UPDATE accounts SET id = round(id, 2);
/* session 2 */ COMMIT;
SELECT id FROM holds;
-- expected: SELECT 1 [('101',)]

-- case: savepoint_rollback_restores_released_constraint_mode
-- In PostgreSQL only the innermost savepoint saves the modes, and its release discards them.
CREATE TABLE accounts (id int UNIQUE DEFERRABLE);
BEGIN; SAVEPOINT outer_savepoint; SAVEPOINT inner_savepoint; SET CONSTRAINTS ALL DEFERRED; ROLLBACK TO outer_savepoint;
INSERT INTO accounts VALUES (1), (1);
-- expected: ERROR 23505
ROLLBACK TO outer_savepoint;
SAVEPOINT inner_savepoint; SET CONSTRAINTS ALL DEFERRED; RELEASE inner_savepoint; ROLLBACK TO outer_savepoint;
INSERT INTO accounts VALUES (1), (1);
-- expected: INSERT 0 2
-- actual: ERROR 23505
COMMIT;
-- expected: ERROR 23505

-- case: upsert_omits_trigger_of_generated_column
-- In PostgreSQL 15, ON CONFLICT and MERGE update every generated column, even if they assign none of its inputs.
CREATE TABLE payments (id int PRIMARY KEY, amount int, net int GENERATED ALWAYS AS (amount - 1) STORED) PARTITION BY LIST (id);
CREATE TABLE all_payments PARTITION OF payments DEFAULT;
CREATE TABLE refunds (LIKE payments INCLUDING ALL);
CREATE TABLE calls (level text);
CREATE FUNCTION record_call() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO calls VALUES (TG_LEVEL); RETURN NULL; END $$;
CREATE TRIGGER record_row AFTER UPDATE OF net ON payments FOR EACH ROW EXECUTE FUNCTION record_call();
CREATE TRIGGER record_statement AFTER UPDATE OF net ON payments EXECUTE FUNCTION record_call();
CREATE TRIGGER record_statement AFTER UPDATE OF net ON refunds EXECUTE FUNCTION record_call();
INSERT INTO payments VALUES (1, 100); INSERT INTO refunds VALUES (1, 100);
INSERT INTO payments VALUES (1, 100) ON CONFLICT (id) DO UPDATE SET id = 2;
DELETE FROM calls RETURNING level;
-- expected: DELETE 2 [('ROW',), ('STATEMENT',)]
MERGE INTO payments USING (SELECT) source ON true WHEN MATCHED THEN UPDATE SET id = 3;
DELETE FROM calls RETURNING level;
-- expected: DELETE 1 [('ROW',)]
MERGE INTO refunds USING (SELECT) source ON true WHEN MATCHED THEN UPDATE SET id = 3;
UPDATE payments SET id = 4; UPDATE refunds SET id = 4;
DELETE FROM calls RETURNING level;
-- expected: DELETE 1 [('STATEMENT',)]

-- case: restarted_cascade_repeats_soft_deletion_with_new_key
-- The trigger's own UPDATE gives a skipped row a new primary key. The deletion may fail, but must not fire the trigger twice.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE holds (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE);
CREATE FUNCTION archive_hold() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE holds SET id = id + 100 WHERE id = OLD.id; RETURN NULL; END $$;
CREATE TRIGGER archive_hold BEFORE DELETE ON holds FOR EACH ROW EXECUTE FUNCTION archive_hold();
INSERT INTO accounts VALUES (1);
INSERT INTO holds VALUES (1, 1), (2, 1);
/* session 2 */ BEGIN; UPDATE holds SET account_id = NULL WHERE id = 2;
DO $$ BEGIN DELETE FROM accounts; EXCEPTION WHEN SQLSTATE '27000' THEN NULL; END $$;
-- expected: DO
-- actual: ERROR 23503
/* session 2 */ COMMIT;
SELECT id FROM holds WHERE id > 200;
-- expected: SELECT 0

-- case: deferred_trigger_truncates_own_table
-- A running event counts as pending, even if it is the last one of its table.
CREATE TABLE commands (statement text);
CREATE TABLE drafts (id int);
CREATE FUNCTION run_command() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE NEW.statement; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER run_command AFTER INSERT ON commands INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION run_command();
BEGIN; INSERT INTO commands VALUES ('TRUNCATE commands');
COMMIT;
-- expected: ERROR 55006
-- actual: COMMIT
BEGIN; INSERT INTO commands VALUES ('ALTER TABLE commands ADD note text');
SET CONSTRAINTS ALL IMMEDIATE;
-- expected: ERROR 55006
-- actual: SET CONSTRAINTS
ROLLBACK;
BEGIN; INSERT INTO commands VALUES ('TRUNCATE drafts'); SET CONSTRAINTS ALL IMMEDIATE; TRUNCATE commands;
COMMIT;
-- expected: COMMIT
BEGIN; INSERT INTO commands VALUES ('DROP TRIGGER run_command ON commands');
COMMIT;
-- expected: COMMIT

-- case: deferred_unique_check_precedes_earlier_trigger
-- PostgreSQL queues a check only for the second row of a key, so the trigger removes the duplicate before it.
CREATE TABLE payments (id int, reference int UNIQUE INITIALLY DEFERRED);
CREATE TABLE cancellations (payment_id int);
CREATE FUNCTION delete_payment() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM payments WHERE id = NEW.payment_id; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER delete_payment AFTER INSERT ON cancellations INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION delete_payment();
BEGIN; INSERT INTO payments VALUES (1, 7); INSERT INTO cancellations VALUES (1); INSERT INTO payments VALUES (2, 7);
COMMIT;
-- expected: COMMIT
-- actual: ERROR 23505

-- case: prepare_accepts_rolled_back_temporary_table
BEGIN; SAVEPOINT before_use; CREATE TEMPORARY TABLE drafts (id int); ROLLBACK TO before_use;
PREPARE TRANSACTION 'created';
-- expected: ERROR 0A000
-- actual: PREPARE TRANSACTION
CREATE TEMPORARY TABLE drafts (id int);
BEGIN; DO $$ BEGIN INSERT INTO drafts VALUES (1); RAISE 'rollback'; EXCEPTION WHEN raise_exception THEN NULL; END $$;
PREPARE TRANSACTION 'written';
-- expected: ERROR 0A000
-- actual: PREPARE TRANSACTION
BEGIN; SAVEPOINT before_use; TABLE drafts; ROLLBACK TO before_use;
COMMIT;
-- expected: COMMIT
BEGIN; SAVEPOINT before_use; ROLLBACK TO before_use;
PREPARE TRANSACTION 'unused';
-- expected: PREPARE TRANSACTION
ROLLBACK PREPARED 'unused';
