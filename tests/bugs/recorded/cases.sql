-- Differences from PostgreSQL that the manual lists.

-- case: unused_argument_has_side_effects
CREATE SEQUENCE numbers;
CREATE FUNCTION get_first(a bigint, b bigint) RETURNS bigint LANGUAGE sql AS 'SELECT a';
SELECT get_first(0, nextval('numbers'));
SELECT nextval('numbers');
-- expected: SELECT 1 [('1',)]

-- case: drop_column_drops_view_of_whole_row
CREATE TABLE accounts (id int, note text);
CREATE VIEW documents AS SELECT to_jsonb(account) AS document FROM accounts account;
ALTER TABLE accounts DROP COLUMN note CASCADE;
SELECT count(*) FROM documents;
-- expected: SELECT 1 [('0',)]

-- case: self_reference_moves_to_other_partition
CREATE TABLE accounts (id int PRIMARY KEY, parent_id int REFERENCES accounts ON UPDATE CASCADE) PARTITION BY RANGE (id);
CREATE TABLE low_accounts PARTITION OF accounts FOR VALUES FROM (0) TO (10);
CREATE TABLE high_accounts PARTITION OF accounts FOR VALUES FROM (10) TO (20);
INSERT INTO accounts VALUES (1, 1);
UPDATE accounts SET id = 11;
-- expected: ERROR 23503

-- case: coalesced_argument_types_have_lower_bound_one
DO $$ DECLARE types regtype[]; BEGIN EXECUTE 'SELECT coalesce(NULL, ''23 25''::oidvector::regtype[])' INTO types; ASSERT types[1] = 'text'::regtype; END $$;

-- case: waiting_refresh_takes_new_snapshot
CREATE TABLE accounts (balance int);
INSERT INTO accounts VALUES (1);
CREATE MATERIALIZED VIEW balances AS TABLE accounts;
CREATE MATERIALIZED VIEW report AS SELECT b.balance AS stored_balance, a.balance FROM balances b, accounts a;
BEGIN;
UPDATE accounts SET balance = 2;
REFRESH MATERIALIZED VIEW balances;
/* session 2 */ REFRESH MATERIALIZED VIEW report;
COMMIT;
/* session 2 */ SELECT * FROM report;
-- expected: SELECT 1 [('2', '1')]

-- case: full_join_column_is_not_grouped_as_coalesce
SELECT id FROM (VALUES (1)) a (id) FULL JOIN (VALUES (1)) b (id) USING (id) GROUP BY coalesce(a.id, b.id);
-- expected: SELECT 1 [('1',)]

-- case: function_in_field_notation_is_unknown
CREATE TABLE accounts (id int);
CREATE FUNCTION get_number(account accounts) RETURNS int LANGUAGE sql AS 'SELECT account.id';
SELECT account.get_number FROM accounts account;

-- case: large_json_number_is_invalid
SELECT jsonb_typeof('1e400');
-- expected: SELECT 1 [('number',)]

-- case: grant_waits_for_uncommitted_index
CREATE TABLE accounts (id int);
BEGIN;
CREATE INDEX ON accounts (id);
/* session 2 */ SET lock_timeout = '200ms';
/* session 2 */ GRANT SELECT ON accounts TO PUBLIC;

-- case: one_session_exhausts_time_zones
DO $$ BEGIN FOR i IN 1..1100 LOOP PERFORM set_config('TimeZone', format('<A%s>5<B%s>,M3.2.0,M11.1.0', 1000 + i, 1000 + i), true); END LOOP; EXCEPTION WHEN program_limit_exceeded THEN NULL; END $$;
/* session 2 */ SET TimeZone = 'CET-1CEST,M3.5.0,M10.5.0/3';

-- case: read_committed_fails_after_many_moved_keys
CREATE TABLE accounts (id int PRIMARY KEY, number int, balance int);
INSERT INTO accounts SELECT i, i, 0 FROM generate_series(1, 15000) i;
BEGIN;
UPDATE accounts SET id = -id;
/* session 2 */ UPDATE accounts SET balance = 1 WHERE number = 15000;
-- expected: UPDATE 1
COMMIT;

-- case: read_only_transaction_refuses_temporary_sequence
CREATE TEMPORARY SEQUENCE numbers;
BEGIN READ ONLY;
SELECT nextval('numbers');
-- expected: SELECT 1 [('1',)]
-- actual: ERROR 25006

-- case: restarted_cascade_refuses_child_with_new_key
-- executor/trigger_queue.cc IsProcessedRow cannot identify a processed row after a trigger's statement has changed its primary key.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE holds (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE);
CREATE FUNCTION archive_hold() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE holds SET id = id + 100 WHERE id = OLD.id; RETURN NULL; END $$;
CREATE TRIGGER archive_hold BEFORE DELETE ON holds FOR EACH ROW EXECUTE FUNCTION archive_hold();
INSERT INTO accounts VALUES (1);
INSERT INTO holds VALUES (1, 1), (2, 1);
/* session 2 */ BEGIN; UPDATE holds SET account_id = NULL WHERE id = 2;
DELETE FROM accounts;
-- expected: DELETE 1
-- actual: ERROR 27000
/* session 2 */ COMMIT;
SELECT id FROM holds;
-- expected: SELECT 2 [('101',), ('2',)]
-- actual: SELECT 2 [('1',), ('2',)]

-- case: stored_literal_skips_nested_domain_check
-- analyzer/statement_builder.cc omits EvaluateLiteralCheck if UsesDefinitionConversions is true.
CREATE DOMAIN quantity AS int CHECK (VALUE > 0);
CREATE TYPE item AS (id int, quantity quantity);
CREATE TABLE orders (quantities quantity[], item item);
ALTER TABLE orders ALTER quantities SET DEFAULT '{0}';
-- expected: ERROR 23514
-- actual: ALTER TABLE
ALTER TABLE orders ALTER item SET DEFAULT '(1,0)';
-- expected: ERROR 23514
-- actual: ALTER TABLE
CREATE VIEW empty_orders AS SELECT '{0}'::quantity[] AS quantities;
-- expected: ERROR 23514
-- actual: CREATE VIEW

-- case: stored_column_name_blocks_column_change
-- A view or policy stores the names of its columns, so DDL that can change their resolution is refused.
CREATE TABLE payments (id int, account_id int);
CREATE TABLE holds (payment_id int);
CREATE POLICY has_hold ON payments USING (EXISTS (SELECT FROM holds WHERE payment_id = id));
ALTER TABLE holds ADD id int;
-- expected: ALTER TABLE
-- actual: ERROR 0A000
DROP POLICY has_hold ON payments;
CREATE VIEW held_payments AS SELECT account_id FROM payments WHERE id IN (SELECT (holds).payment_id FROM holds);
ALTER TABLE payments RENAME id TO payment_number;
-- expected: ALTER TABLE
-- actual: ERROR 0A000
