-- case: attach_deadlocks_with_empty_sibling
-- ddl/stale_indexes.cc CheckPathReproducesSiblingEntries waits for an empty sibling while it has the lock of the default partition.
CREATE SCHEMA library;
CREATE FUNCTION library.add_offset(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
CREATE FUNCTION add_offset(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
CREATE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN add_offset($1); END';
CREATE TABLE accounts (id int) PARTITION BY RANGE (id);
CREATE INDEX ON accounts (make_code(id));
CREATE TABLE active PARTITION OF accounts FOR VALUES FROM (0) TO (10);
CREATE TABLE unassigned PARTITION OF accounts DEFAULT;
CREATE TABLE imported AS SELECT 10 AS id;
/* session 2 */ BEGIN; TRUNCATE active;
ALTER TABLE accounts ATTACH PARTITION imported FOR VALUES FROM (10) TO (20);
/* session 2 */ INSERT INTO accounts VALUES (99);
-- expected: INSERT 0 1
-- actual: ERROR 40P01
/* session 2 */ COMMIT;

-- case: restarted_cascade_refuses_soft_deletion
-- executor/trigger_queue.cc IsProcessedRow cannot distinguish an update of a skipped row from another row with its key.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE holds (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE, is_deleted boolean);
CREATE FUNCTION mark_hold_deleted() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE holds SET is_deleted = true WHERE id = OLD.id; RETURN NULL; END $$;
CREATE TRIGGER mark_hold_deleted BEFORE DELETE ON holds FOR EACH ROW WHEN (OLD.id = 1) EXECUTE FUNCTION mark_hold_deleted();
INSERT INTO accounts VALUES (1);
INSERT INTO holds VALUES (1, 1), (2, 1);
/* session 2 */ BEGIN; DELETE FROM holds WHERE id = 2;
DELETE FROM accounts;
-- expected: DELETE 1
-- actual: ERROR 27000
/* session 2 */ COMMIT;

-- case: stored_definition_skips_element_domain
-- analyzer/user_type_coercion.cc SelectDomainArrayType keeps the common type of release 0.2.0 in a stored definition.
CREATE DOMAIN amount AS numeric(18, 2);
CREATE TABLE plans AS SELECT NULL::amount[] AS fees, '{1.234}'::numeric[] AS default_fees;
CREATE VIEW effective_fees AS SELECT coalesce(fees, default_fees) FROM plans;
TABLE effective_fees;
-- expected: SELECT 1 [('{1.23}',)]
-- actual: SELECT 1 [('{1.234}',)]

-- case: stored_literal_skips_element_domain
-- analyzer/user_type_coercion.cc UnifyPolymorphicArguments does not apply the domain to a literal of a stored definition.
CREATE DOMAIN amount AS numeric(18, 2);
CREATE TABLE plans AS SELECT 1 AS id;
ALTER TABLE plans ADD fees numeric[] DEFAULT '{1}'::amount[] || '{2.222}';
SELECT fees FROM plans;
-- expected: SELECT 1 [('{1.00,2.22}',)]
-- actual: SELECT 1 [('{1.00,2.222}',)]

-- case: grouping_sets_refuse_using_column_and_definition
-- analyzer/grouping.cc ExpandMergedColumnsOfGrouping refuses an expansion that makes two keys equal.
CREATE TABLE payments AS SELECT 10 AS amount;
CREATE TABLE refunds AS SELECT 10 AS amount;
SELECT count(*) FROM payments p FULL JOIN refunds r USING (amount) GROUP BY GROUPING SETS (amount, coalesce(p.amount, r.amount));
-- expected: SELECT 2 [('1',), ('1',)]
-- actual: ERROR 0A000

-- case: cursor_repeats_one_time_filter_after_set
-- evaluator/evaluator.h, UsesCache: after SET, a cursor evaluates a condition without columns for each row. PostgreSQL evaluates it once.
CREATE TABLE invoices AS SELECT n AS id, 0 AS payment_count FROM generate_series(1, 200) n;
CREATE PROCEDURE pay_invoices(new_mode text) LANGUAGE plpgsql AS $$ DECLARE due_invoices CURSOR FOR SELECT id FROM invoices WHERE current_setting('app.mode') = 'billing'; BEGIN FOR invoice IN due_invoices LOOP PERFORM set_config('app.mode', new_mode, true); UPDATE invoices SET payment_count = payment_count + 1 WHERE id = invoice.id; END LOOP; END $$;
SET app.mode = 'billing';
-- The control: the setting keeps its value.
CALL pay_invoices('billing');
UPDATE invoices SET payment_count = 0 WHERE payment_count = 1;
-- expected: UPDATE 200
CALL pay_invoices('customer');
SELECT sum(payment_count) FROM invoices;
-- expected: SELECT 1 [('200',)]
-- actual: SELECT 1 [('1',)]

-- case: sorted_cursor_mixes_values_of_setting
-- evaluator/evaluator.h, UsesCache: after SET, the projection above a sort uses the new value. PostgreSQL computes it before the sort.
CREATE TABLE payments AS SELECT n AS id, 100 AS amount FROM generate_series(1, 2) n;
SET app.rate = 1;
BEGIN;
DECLARE amounts CURSOR FOR SELECT amount * current_setting('app.rate')::int FROM payments ORDER BY id;
FETCH 1 FROM amounts;
SET app.rate = 2;
FETCH 1 FROM amounts;
-- expected: FETCH 1 [('100',)]
-- actual: FETCH 1 [('200',)]

-- case: query_loop_keeps_setting_of_first_row
-- session/active_statement.cc, Resume: only a portal disables the caches of stable expressions, and the query of a FOR loop has none.
CREATE TABLE invoices AS SELECT n AS id, 1 AS tenant_id FROM generate_series(1, 200) n;
SET app.tenant_id = 1;
DO $$ DECLARE last_product int; BEGIN FOR last_product IN SELECT id * current_setting('app.tenant_id')::int FROM invoices LOOP SET LOCAL app.tenant_id = 2; END LOOP; ASSERT last_product = 400; END $$;
-- expected: DO
-- actual: ERROR P0004
