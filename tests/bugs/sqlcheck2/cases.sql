-- case: repeated_locking_subquery_skips_target_rows
-- An indirectly joined target precedes the locking subquery, whose repeated runs skip the updated rows.
CREATE TABLE payments (id int PRIMARY KEY, kind int);
CREATE TABLE lines (id int PRIMARY KEY, payment_id int, first_line_id int);
INSERT INTO payments SELECT n, n % 3 FROM generate_series(1, 12) n;
INSERT INTO lines SELECT n, 1 + n % 10, 0 FROM generate_series(1, 40) n;
CREATE TABLE approvals (id int PRIMARY KEY);
INSERT INTO approvals VALUES (1), (2), (5);
ANALYZE payments, lines, approvals;
DELETE FROM lines USING approvals a, payments p, LATERAL (SELECT id FROM lines WHERE payment_id = p.id ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) oldest, lines l WHERE a.id = oldest.id AND l.payment_id = p.id AND lines.id = l.id;
-- expected: DELETE 12
-- actual: DELETE 3

-- case: later_table_repeats_lateral_call
-- With statistics, PostgreSQL joins the lines after the call.
CREATE TABLE payments (id int PRIMARY KEY, entry_id int);
CREATE TABLE lines (id int PRIMARY KEY, payment_id int);
CREATE TABLE entries (payment_id int);
INSERT INTO payments SELECT generate_series(1, 50);
INSERT INTO lines SELECT n, 1 + n % 50 FROM generate_series(1, 500) n;
CREATE FUNCTION create_entry(payment int) RETURNS int LANGUAGE sql AS $$ INSERT INTO entries VALUES (payment) RETURNING payment_id $$;
ANALYZE payments, lines;
SELECT count(*) FROM payments p, LATERAL create_entry(p.id), lines l WHERE l.payment_id = p.id;
SELECT count(*) FROM entries;
-- expected: SELECT 1 [('50',)]

-- case: grouping_set_ignores_definition_of_using_column
-- analyzer/grouping.cc compares the computed slot of a USING column with the keys, instead of its definition.
CREATE TABLE payments (id int PRIMARY KEY, amount int);
CREATE TABLE refunds (id int PRIMARY KEY, amount bigint);
INSERT INTO payments VALUES (1, 10);
INSERT INTO refunds VALUES (2, 20);
SELECT amount FROM payments p LEFT JOIN refunds r USING (amount) GROUP BY GROUPING SETS ((p.id), (p.id, p.amount));
-- expected: SELECT 2 [('10',), (None,)]
SELECT amount FROM payments p FULL JOIN refunds r USING (amount) GROUP BY p.id, r.id, ROLLUP (p.amount);
-- expected: SELECT 4 [('10',), ('20',), ('20',), (None,)]
SELECT coalesce(p.amount, r.amount) FROM payments p FULL JOIN refunds r USING (amount) GROUP BY p.id, r.id, ROLLUP (amount);
-- expected: SELECT 4 [('10',), ('20',), (None,), (None,)]
SELECT amount, grouping(amount) FROM payments p FULL JOIN refunds r USING (amount) GROUP BY ROLLUP (coalesce(p.amount, r.amount));
-- expected: SELECT 3 [('10', '0'), ('20', '0'), (None, '1')]

-- case: grouping_set_changes_whole_row_or_subquery
-- analyzer/grouping.cc replaces the fields of a whole row with nullable keys, and no key below a subquery. 0A000 is accepted.
CREATE TABLE payments (id int PRIMARY KEY, amount int);
CREATE TABLE refunds (amount bigint);
INSERT INTO payments VALUES (1, 10);
CREATE FUNCTION count_rows(query text) RETURNS int LANGUAGE plpgsql AS $$ DECLARE row_count int; BEGIN EXECUTE format('SELECT count(*) FROM (%s) q', query) INTO row_count; RETURN row_count; EXCEPTION WHEN feature_not_supported THEN RETURN NULL; END $$;
SELECT coalesce(count_rows('SELECT DISTINCT p FROM payments p GROUP BY id, ROLLUP (amount)'), 1);
-- expected: SELECT 1 [('1',)]
SELECT coalesce(count_rows('SELECT DISTINCT (SELECT amount) FROM payments p LEFT JOIN refunds USING (amount) GROUP BY id, ROLLUP (p.amount)'), 2);
-- expected: SELECT 1 [('2',)]
SELECT ROW(p.*) FROM payments p GROUP BY id, ROLLUP (amount);
-- expected: SELECT 2 [('(1,)',), ('(1,10)',)]
SELECT p FROM payments p GROUP BY id, ROLLUP (amount + 1);
-- expected: SELECT 2 [('(1,10)',), ('(1,10)',)]

-- case: qualified_column_reads_aliased_table
-- analyzer/scope.cc keeps the schema of a table whose alias equals its name.
CREATE TABLE payments (id) AS VALUES (1), (2);
SELECT (SELECT public.payments.id FROM payments AS payments WHERE id = 1) FROM payments;
-- expected: SELECT 2 [('1',), ('2',)]
SELECT public.payments.id FROM payments AS payments;
-- expected: ERROR 42P01
SELECT (SELECT pg_catalog.pg_namespace.nspname FROM pg_namespace AS pg_namespace WHERE nspname = 'pg_catalog') FROM pg_namespace WHERE nspname = 'public';
-- expected: SELECT 1 [('public',)]

-- case: dynamic_parameter_keeps_type_modifier
-- plpgsql/query_statements.cc VisitQueries gives a parameter the type modifier of its argument.
CREATE DOMAIN price AS numeric(5, 1);
DO $$ DECLARE amount numeric(5, 1) := 1.5; fee price := 1.5; BEGIN EXECUTE 'CREATE TABLE payments AS SELECT $1 AS amount, $2 AS fee' USING amount, fee; END $$;
INSERT INTO payments VALUES (1.2345, 1.2345);
SELECT * FROM payments;
-- expected: SELECT 2 [('1.2345', '1.2'), ('1.5', '1.5')]

-- case: field_of_inlined_row_keeps_unused_set
-- planner/constant_folding.cc InlineCall keeps a call whose body uses every argument, so its field is not folded.
CREATE TYPE pair AS (a int, b bigint);
CREATE FUNCTION make_pair(a int, b int) RETURNS pair LANGUAGE sql AS 'SELECT ROW(a, b)::pair';
CREATE FUNCTION make_uncast_pair(a int, b int) RETURNS pair LANGUAGE sql AS 'SELECT ROW(a, b)';
SELECT (make_pair(2, generate_series(1, 3))).a;
-- expected: SELECT 1 [('2',)]
SELECT (make_uncast_pair(2, generate_series(1, 3))).a;
-- expected: SELECT 1 [('2',)]
SELECT (make_pair(2, generate_series(1, 2))).*;
-- expected: SELECT 2 [('2', '1'), ('2', '2')]
SELECT make_uncast_pair(2, generate_series(1, 2));
-- expected: SELECT 2 [('(2,1)',), ('(2,2)',)]

-- case: correlated_values_keep_earlier_setting
-- analyzer/properties.cc CanStoreForAllOuterRows ignores Source::rows.
SELECT set_config('app.id', id::text, false), (SELECT setting FROM (VALUES (0, current_setting('app.id')), (1, current_setting('app.id'))) v (parity, setting) WHERE parity = id % 2) FROM generate_series(1, 4) id;
-- expected: SELECT 4 [('1', '1'), ('2', '2'), ('3', '3'), ('4', '4')]

-- case: repeated_subquery_matches_grouping_set_key
-- analyzer/grouping.cc ReplaceGroupKeys replaces each equal subquery. PostgreSQL evaluates a repetition separately.
SELECT (SELECT 1) + 1 GROUP BY ROLLUP ((SELECT 1));
-- expected: SELECT 2 [('2',), ('2',)]
-- actual: SELECT 2 [('2',), (None,)]
