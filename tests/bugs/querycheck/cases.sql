-- case: inlined_function_repeats_volatile_argument
-- CanInlineBody counts name resolutions, but BETWEEN and IN use one resolved operand in several comparisons.
CREATE TABLE wallets (balance int);
INSERT INTO wallets VALUES (100);
CREATE FUNCTION debit_wallet(amount int) RETURNS int LANGUAGE sql AS $$ UPDATE wallets SET balance = balance - amount RETURNING balance $$;
CREATE FUNCTION is_within_limits(balance int) RETURNS bool LANGUAGE sql IMMUTABLE AS $$ SELECT balance BETWEEN 0 AND 1000 $$;
CREATE FUNCTION is_listed(balance int, first int, second int) RETURNS bool LANGUAGE sql AS $$ SELECT balance IN (first, second) $$;
CREATE FUNCTION is_listed_pair(balance int) RETURNS bool LANGUAGE sql AS $$ SELECT (balance, 1) IN ((0, 1), (70, 1)) $$;
SELECT is_within_limits(debit_wallet(10));
SELECT balance FROM wallets;
-- expected: SELECT 1 [('90',)]
SELECT is_listed(debit_wallet(10), first, second) FROM (VALUES (0, 80)) bounds (first, second);
-- expected: SELECT 1 [('t',)]
SELECT is_listed_pair(debit_wallet(10));
-- expected: SELECT 1 [('t',)]
SELECT balance FROM wallets;
-- expected: SELECT 1 [('70',)]

-- case: inlined_strict_function_runs_for_null
-- IsStrictExpression accepts every node without arguments, including a call of a function that is not strict.
CREATE TABLE fees (amount int);
CREATE FUNCTION charge_fee() RETURNS int LANGUAGE sql AS $$ INSERT INTO fees VALUES (5) RETURNING amount $$;
CREATE FUNCTION find_amount() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
CREATE FUNCTION add_fee(amount int) RETURNS int LANGUAGE sql STRICT AS $$ SELECT amount + charge_fee() $$;
SELECT add_fee(find_amount());
SELECT count(*) FROM fees;
-- expected: SELECT 1 [('0',)]
DELETE FROM fees;
CREATE FUNCTION sum_fees() RETURNS bigint LANGUAGE sql STABLE AS $$ SELECT coalesce(sum(amount), 0) FROM fees $$;
CREATE FUNCTION sum_other_fees(amount int) RETURNS bigint LANGUAGE sql STRICT AS $$ SELECT sum_fees() - amount $$;
SELECT sum_other_fees(charge_fee());
-- expected: SELECT 1 [('0',)]

-- case: conflict_target_misses_index_on_nullif
-- AnalyzeNullIf gives the stored expression another type than the same text in ON CONFLICT.
CREATE TABLE invoices (id int, due_date date);
CREATE UNIQUE INDEX ON invoices (nullif(due_date, timestamp '1970-01-01'));
CREATE UNIQUE INDEX ON invoices (id) WHERE nullif(due_date, timestamp '1970-01-01') IS NOT NULL;
INSERT INTO invoices VALUES (1, '2020-02-01') ON CONFLICT (nullif(due_date, timestamp '1970-01-01')) DO NOTHING;
-- expected: INSERT 0 1
INSERT INTO invoices VALUES (1, '2020-02-02') ON CONFLICT (id) WHERE nullif(due_date, timestamp '1970-01-01') IS NOT NULL DO NOTHING;
-- expected: INSERT 0 0

-- case: function_with_repeated_stable_argument_is_inlined
-- CanInlineBody counts the nodes of a repeated argument. PostgreSQL uses its cost, which is 100 for a routine, and does not inline.
CREATE TABLE fees (amount int);
CREATE FUNCTION charge_fee() RETURNS int LANGUAGE sql AS $$ INSERT INTO fees VALUES (5) RETURNING amount $$;
CREATE FUNCTION get_limit() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN 0; END $$;
CREATE FUNCTION select_fee(fee_limit int, fee int) RETURNS int LANGUAGE sql AS $$ SELECT CASE WHEN fee_limit > 0 THEN fee ELSE fee_limit END $$;
SELECT select_fee(get_limit(), charge_fee());
SELECT count(*) FROM fees;
-- expected: SELECT 1 [('1',)]

-- case: unused_aggregate_or_set_argument_is_evaluated
-- The analyzer has added the aggregate or set-returning call to the query before InlineCall removes the argument.
CREATE SEQUENCE numbers;
CREATE FUNCTION get_first(first bigint, second numeric) RETURNS bigint LANGUAGE sql AS $$ SELECT first $$;
SELECT get_first(7, sum(nextval('numbers'))) FROM generate_series(1, 3);
SELECT nextval('numbers');
-- expected: SELECT 1 [('1',)]
SELECT get_first(7, generate_series(1, 3));
-- expected: SELECT 1 [('7',)]

-- case: earlier_table_repeats_lateral_call
-- FindDrivingInputs makes every earlier item a driving input, although the call does not reference it.
CREATE TABLE payments (id int PRIMARY KEY);
CREATE TABLE lines (id int PRIMARY KEY, payment_id int);
CREATE TABLE entries (payment_id int);
INSERT INTO payments SELECT generate_series(1, 50);
INSERT INTO lines SELECT n, 1 + n % 50 FROM generate_series(1, 500) n;
CREATE FUNCTION create_entry(payment int) RETURNS int LANGUAGE sql AS $$ INSERT INTO entries VALUES (payment) RETURNING payment_id $$;
ANALYZE;
SELECT count(*) FROM payments p JOIN lines l ON l.payment_id = p.id, LATERAL create_entry(p.id) WHERE p.id = 1;
DELETE FROM entries;
-- expected: DELETE 1

-- case: earlier_table_precedes_lateral_call_in_plan
-- The plan joins `lines` before the call, and PostgreSQL's plan after it. Release 0.2.0 also fails.
CREATE TABLE payments (id int PRIMARY KEY);
CREATE TABLE lines (id int PRIMARY KEY, payment_id int);
CREATE TABLE entries (payment_id int);
INSERT INTO payments SELECT generate_series(1, 50);
INSERT INTO lines SELECT n, 1 + n % 50 FROM generate_series(1, 500) n;
CREATE FUNCTION create_entry(payment int) RETURNS int LANGUAGE sql AS $$ INSERT INTO entries VALUES (payment) RETURNING payment_id $$;
ANALYZE;
SELECT count(*) FROM payments p JOIN lines l ON l.payment_id = p.id, LATERAL create_entry(p.id);
DELETE FROM entries;
-- expected: DELETE 50

-- case: unused_field_of_argument_is_evaluated
-- After inlining, PostgreSQL reduces a field of a row constructor to that field. Release 0.2.0 also fails.
CREATE SEQUENCE numbers;
CREATE TYPE pair AS (first bigint, second bigint);
CREATE FUNCTION get_first(item pair) RETURNS bigint LANGUAGE sql AS $$ SELECT item.first $$;
SELECT get_first(ROW(nextval('numbers'), nextval('numbers')));
SELECT currval('numbers');
-- expected: SELECT 1 [('1',)]

-- case: null_operand_keeps_set_returning_call
-- PostgreSQL folds a strict operator with a NULL constant, and the set-returning call disappears with it.
SELECT (NULL::jsonb)[generate_series(1, 3)];
-- expected: SELECT 3 [(None,), (None,), (None,)]
SELECT NULL::int + generate_series(1, 3);
-- expected: SELECT 1 [(None,)]

-- case: text_cast_to_interval_uses_its_fields_for_input
-- types/cast.cc, ConvertScalar: passes the modifier to the input function for a text value. PostgreSQL does so only for a literal.
SELECT ('{"days": "30"}'::jsonb ->> 'days')::interval day;
-- expected: SELECT 1 [('00:00:00',)]

-- case: hashed_subquery_keeps_setting_of_earlier_row
-- planner/join_planner.cc, ConsiderHashingCorrelatedInput: the hash table is built once, with a stable condition.
CREATE TABLE tenants AS SELECT id, 'EUR' AS currency FROM generate_series(1, 4) id;
CREATE TABLE payments AS SELECT id AS tenant_id, currency, id * 100 AS amount FROM tenants;
SET app.tenant_id = 0;
SELECT set_config('app.tenant_id', id::text, true), (SELECT sum(amount) FROM payments p WHERE p.currency = t.currency AND tenant_id = current_setting('app.tenant_id')::int) FROM tenants t;
-- expected: SELECT 4 [('1', '100'), ('2', '200'), ('3', '300'), ('4', '400')]

-- case: joined_function_of_outer_row_runs_once_for_equal_arguments
-- planner/slot_liveness.cc, ListLookupOuterSlots: the hash lookup above a volatile function in FROM is built again only if the values of
-- its arguments change. StatementBuilder::EndQuery adds the invocation slot only to subqueries, so equal consecutive arguments share one call.
CREATE TABLE merchants (id int PRIMARY KEY);
CREATE TABLE payments (id int PRIMARY KEY, merchant_id int, fee_id int);
CREATE TABLE fees (id serial PRIMARY KEY, merchant_id int);
INSERT INTO merchants VALUES (1);
INSERT INTO payments SELECT n, 1 FROM generate_series(1, 4) n;
CREATE FUNCTION charge_fee(int) RETURNS int LANGUAGE sql AS 'INSERT INTO fees (merchant_id) VALUES ($1) RETURNING id';
UPDATE payments p SET fee_id = (SELECT f FROM merchants m LEFT JOIN charge_fee(p.merchant_id) f ON true WHERE m.id = p.merchant_id);
SELECT count(DISTINCT fee_id), (SELECT count(*) FROM fees) FROM payments;
-- expected: SELECT 1 [('4', '4')]

-- case: function_in_lateral_join_runs_once_for_equal_arguments
-- The same cause, with an inner join in a LATERAL subquery.
CREATE TABLE payments AS SELECT n AS id, 1 AS merchant_id FROM generate_series(1, 4) n;
CREATE TABLE sides AS SELECT unnest(ARRAY[-1, 1]) AS sign;
CREATE TABLE entries (id serial PRIMARY KEY, merchant_id int);
CREATE FUNCTION create_entry(int) RETURNS int LANGUAGE sql AS 'INSERT INTO entries (merchant_id) VALUES ($1) RETURNING id';
SELECT count(*), count(DISTINCT entry_id) FROM payments p, LATERAL (SELECT entry_id, sign FROM create_entry(p.merchant_id) entry_id, sides WHERE sign = 1) l;
-- expected: SELECT 1 [('4', '4')]

-- case: cursor_keeps_setting_of_first_fetch
-- planner/planner.cc, CacheInvariants: a stable expression without a column is computed once for a cursor, although SET can run between two fetches.
CREATE TABLE payments AS SELECT n AS id FROM generate_series(1, 2) n;
SET app.rate = 1;
BEGIN;
DECLARE amounts CURSOR FOR SELECT id * current_setting('app.rate')::int FROM payments;
FETCH 1 FROM amounts;
SET app.rate = 10;
FETCH 1 FROM amounts;
-- expected: FETCH 1 [('20',)]

-- case: recheck_keeps_old_value_of_converted_using_column
-- planner/row_lock_planner.cc, MakeSourceRecheck: omits the source that converts a USING column (analyzer/from_analyzer.cc, AddComputedColumn).
-- The second worker waits, and then claims the payout that the first one has claimed.
CREATE TABLE workers (worker_id bigint PRIMARY KEY);
CREATE TABLE payouts (id int PRIMARY KEY, worker_id int);
INSERT INTO workers VALUES (7);
INSERT INTO payouts VALUES (1, NULL);
BEGIN;
UPDATE payouts SET worker_id = 7 WHERE id = 1;
/* session 2 */ SELECT id, worker_id FROM payouts LEFT JOIN workers USING (worker_id) WHERE worker_id IS NULL FOR UPDATE OF payouts;
-- expected: SELECT 0
COMMIT;

-- case: recheck_omits_not_exists_after_constant_folding
-- planner/row_lock_planner.cc, ExtractSemiJoins: runs after FoldQueryConstants, so `false OR NOT EXISTS` becomes an anti-join, which is not
-- repeated. PostgreSQL converts subqueries before it folds constants, and tests this condition again.
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE reserves (account_id int, amount int);
INSERT INTO accounts VALUES (1, 100);
INSERT INTO reserves VALUES (1, 30);
BEGIN;
UPDATE accounts SET balance = balance - 60 WHERE id = 1;
/* session 2 */ UPDATE accounts a SET balance = balance - 60 WHERE id = 1 AND (false OR NOT EXISTS (SELECT FROM reserves r WHERE r.account_id = a.id AND r.amount > a.balance - 60));
-- expected: UPDATE 0
COMMIT;
SELECT balance FROM accounts;
-- expected: SELECT 1 [('40',)]

-- case: recheck_omits_not_exists_with_own_with_clause
-- planner/row_lock_planner.cc, IsJoinedExistenceTest: PostgreSQL never converts an EXISTS that has its own WITH clause, and so tests it again.
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE holds (account_id int, amount int);
INSERT INTO accounts VALUES (1, 100);
INSERT INTO holds VALUES (1, 30);
BEGIN;
UPDATE accounts SET balance = balance - 60 WHERE id = 1;
/* session 2 */ UPDATE accounts a SET balance = balance - 60 WHERE id = 1 AND NOT EXISTS (WITH totals AS (SELECT account_id, sum(amount) AS amount FROM holds GROUP BY 1) SELECT FROM totals t WHERE t.account_id = a.id AND t.amount > a.balance - 60);
-- expected: UPDATE 0
COMMIT;

-- case: recheck_omits_not_exists_in_reduced_outer_join
-- planner/row_lock_planner.cc, ExtractSemiJoins: runs after ReduceOuterJoins. PostgreSQL converts subqueries before that, and cannot convert this one.
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE payouts (account_id int, amount int);
CREATE TABLE holds (account_id int, amount int);
INSERT INTO accounts VALUES (1, 100);
INSERT INTO payouts VALUES (1, 60);
INSERT INTO holds VALUES (1, 50);
BEGIN;
UPDATE accounts SET balance = 40 WHERE id = 1;
/* session 2 */ SELECT a.id FROM accounts a LEFT JOIN payouts p ON p.account_id = a.id AND NOT EXISTS (SELECT FROM holds h WHERE h.amount > a.balance) WHERE p.amount > 0 FOR UPDATE OF a;
-- expected: SELECT 0
COMMIT;

-- case: recheck_skips_row_of_folded_in_subquery
-- planner/query_planner.cc, CollectSources: `false OR ... IN` became a join, whose recheck tests only the row that had matched.
CREATE TABLE payouts (id int PRIMARY KEY, worker_id int);
CREATE TABLE workers (id int PRIMARY KEY);
INSERT INTO payouts VALUES (1, 7);
INSERT INTO workers VALUES (7), (8);
BEGIN;
UPDATE payouts SET worker_id = 8;
/* session 2 */ SELECT worker_id FROM payouts WHERE false OR worker_id IN (SELECT id FROM workers) FOR UPDATE;
-- expected: SELECT 1 [('8',)]
COMMIT;

-- case: aggregate_with_composite_state_fails
-- catalog/catalog.cc, VisitTypes: omits Routine::aggregate.state_type, which therefore has no fields or labels.
CREATE TYPE totals AS (amount int, weight int);
CREATE FUNCTION add_amount(state totals, amount int) RETURNS totals LANGUAGE sql AS 'SELECT state.amount + amount, state.weight + 1';
CREATE AGGREGATE sum_amounts(int) (sfunc = add_amount, stype = totals, initcond = '(0,0)');
SELECT sum_amounts(n) FROM generate_series(1, 3) n;
-- expected: SELECT 1 [('(6,3)',)]

-- case: null_comparison_keeps_set_returning_call
-- planner/constant_folding.cc, IsOperatorCall: a comparison can also stand for IN, which PostgreSQL does not fold.
SELECT NULL::int = generate_series(1, 3);
-- expected: SELECT 1 [(None,)]

-- case: stored_text_cast_to_interval_uses_its_fields
-- analyzer/statement_builder.cc, CoerceRepresentation: a stored definition keeps the meaning that earlier releases gave it.
CREATE VIEW periods AS SELECT ('{"days": "30"}'::jsonb ->> 'days')::interval day;
TABLE periods;
-- expected: SELECT 1 [('00:00:00',)]

-- case: stored_operand_of_domain_array_ignores_domain
-- analyzer/user_type_coercion.cc, UnifyPolymorphicArguments: a stored definition keeps the meaning that earlier releases gave it.
CREATE DOMAIN amount AS numeric(18, 2);
CREATE TABLE plans AS SELECT '{7.125}'::amount[] AS fees;
CREATE VIEW matches AS SELECT fees = '{7.125}' AS is_equal FROM plans;
TABLE matches;
-- expected: SELECT 1 [('t',)]
