-- case: using_column_and_definition_share_grouping_key
-- analyzer/grouping.cc ExpandMergedColumnsOfGrouping makes two distinct keys equal.
CREATE TABLE payments AS SELECT 10 AS amount;
CREATE TABLE refunds AS SELECT 10 AS amount;
CREATE FUNCTION count_rows(query text) RETURNS int LANGUAGE plpgsql AS $$ DECLARE row_count int; BEGIN EXECUTE format('SELECT count(*) FROM (%s) q', query) INTO row_count; RETURN row_count; EXCEPTION WHEN feature_not_supported THEN RETURN NULL; END $$;
-- 0A000 is accepted.
SELECT coalesce(count_rows('SELECT 1 FROM payments p FULL JOIN refunds r USING (amount) GROUP BY GROUPING SETS (amount, coalesce(p.amount, r.amount)) HAVING grouping(amount) = 0'), 1);
-- expected: SELECT 1 [('1',)]
-- actual: SELECT 1 [('2',)]

-- case: grouping_set_rejects_field_of_whole_row
-- analyzer/grouping.cc CheckNodeIsGrouped rejects the row although the selected field is a key of every set.
CREATE TABLE payments (id int PRIMARY KEY, amount int);
INSERT INTO payments VALUES (1, 10);
SELECT p.id, amount FROM payments p GROUP BY id, ROLLUP (amount);
-- expected: SELECT 2 [('1', '10'), ('1', None)]
SELECT (p).id, amount FROM payments p GROUP BY id, ROLLUP (amount);
-- expected: SELECT 2 [('1', '10'), ('1', None)]
-- actual: ERROR 0A000

-- case: field_selection_ignores_modifier_and_collation
-- planner/constant_folding.cc FindConstructorField selects a field whose argument has another type modifier or collation.
CREATE TYPE installment AS (amount numeric, number int);
CREATE TYPE entry AS (code text COLLATE "C", number int);
CREATE TABLE payments AS SELECT 1.5::numeric(10, 2) AS amount, 1.5 AS fee;
CREATE TABLE entries (number int);
CREATE FUNCTION make_installment(amount numeric, number int) RETURNS installment LANGUAGE sql AS 'SELECT ROW(amount, number)::installment';
CREATE FUNCTION make_entry(code text, number int) RETURNS entry LANGUAGE sql AS 'SELECT ROW(code, number)';
CREATE FUNCTION insert_entry() RETURNS int LANGUAGE sql AS 'INSERT INTO entries VALUES (1) RETURNING number';
SELECT (make_installment(fee, generate_series(1, 2))).amount FROM payments;
-- expected: SELECT 1 [('1.5',)]
SELECT (make_installment(amount, generate_series(1, 2))).amount FROM payments;
-- expected: SELECT 2 [('1.50',), ('1.50',)]
-- actual: SELECT 1 [('1.50',)]
SELECT (make_entry('a', insert_entry())).code;
SELECT count(*) FROM entries;
-- expected: SELECT 1 [('1',)]
-- actual: SELECT 1 [('0',)]

-- case: joined_values_keep_earlier_setting
-- The rows of VALUES are stored for all outer rows if they are an input of a join in a correlated subquery.
CREATE TABLE accounts (id int PRIMARY KEY);
INSERT INTO accounts VALUES (0), (1);
SELECT set_config('app.id', n::text, false), (SELECT setting FROM accounts JOIN (VALUES (0, current_setting('app.id')), (1, current_setting('app.id'))) v (parity, setting) ON parity = id WHERE id = n % 2) FROM generate_series(1, 4) n;
-- expected: SELECT 4 [('1', '1'), ('2', '2'), ('3', '3'), ('4', '4')]

-- case: relabeled_using_column_shares_grouping_key
-- A USING column that differs from its input only in the type modifier is the same grouping key as that input.
CREATE TABLE payments AS SELECT 'USD'::varchar(3) AS currency;
CREATE TABLE refunds AS SELECT 'USD'::varchar(5) AS currency;
SELECT currency FROM payments p LEFT JOIN refunds USING (currency) GROUP BY ROLLUP (p.currency, currency);
-- expected: SELECT 3 [('USD',), (None,), (None,)]
-- actual: SELECT 3 [('USD',), ('USD',), (None,)]

-- case: alias_in_dynamic_statement_blocks_replacement
-- ddl/stale_indexes.cc CanLiteralCallFunction counts an alias at the end of a literal as an unqualified call.
CREATE SCHEMA tenant1;
CREATE SCHEMA tenant2;
CREATE FUNCTION tenant1.add_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
CREATE FUNCTION tenant2.add_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
CREATE FUNCTION tenant1.make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ DECLARE code int; BEGIN EXECUTE 'SELECT tenant1.add_fee($1) AS add_fee' INTO code USING $1; RETURN code; END $$;
CREATE TABLE tenant1.accounts AS SELECT 1 AS id;
CREATE UNIQUE INDEX ON tenant1.accounts (tenant1.make_code(id));
CREATE OR REPLACE FUNCTION tenant2.add_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 100';
-- expected: CREATE FUNCTION
-- actual: ERROR 55000

-- case: omitted_right_join_key_keeps_value
-- analyzer/from_analyzer.cc MergeUsingColumns records the type of the right input, so MatchSetKey reads the input through the grouped primary key.
CREATE TABLE payments AS SELECT 'USD'::text AS currency;
CREATE TABLE refunds (id int PRIMARY KEY, currency varchar(3));
INSERT INTO refunds VALUES (1, 'USD');
SELECT id FROM payments RIGHT JOIN refunds r USING (currency) GROUP BY id, ROLLUP (r.currency) HAVING r.currency = 'USD';
-- expected: SELECT 1 [('1',)]
SELECT id FROM payments RIGHT JOIN refunds USING (currency) GROUP BY id, ROLLUP (currency) HAVING currency = 'USD';
-- expected: SELECT 1 [('1',)]
-- actual: SELECT 2 [('1',), ('1',)]

-- case: field_and_column_share_grouping_key
-- analyzer/grouping.cc FindSelectedColumn replaces the field of a row constructor with its column before equal keys are merged.
CREATE TABLE payments AS SELECT 1 AS id, 10 AS amount;
SELECT (ROW(amount, 1)).f1, amount FROM payments GROUP BY GROUPING SETS ((ROW(amount, 1)).f1, amount);
-- expected: SELECT 2 [('10', None), (None, '10')]
SELECT (ROW(amount, id)).f1, amount FROM payments GROUP BY GROUPING SETS ((ROW(amount, id)).f1, amount);
-- expected: SELECT 2 [('10', None), (None, '10')]
-- actual: SELECT 2 [('10', '10'), ('10', '10')]

-- case: null_variadic_argument_removes_call
-- planner/constant_folding.cc IsOperatorOrFunctionCall treats a NULL element of a variadic array as a NULL argument.
SELECT jsonb_extract_path_text(jsonb_array_elements('[1, 2]'), 'fee');
-- expected: SELECT 2 [(None,), (None,)]
SELECT jsonb_extract_path_text(jsonb_array_elements('[1, 2]'), NULL);
-- expected: SELECT 2 [(None,), (None,)]
-- actual: SELECT 1 [(None,)]

-- case: name_field_of_inlined_row_removes_call
-- planner/constant_folding.cc HasFieldCollation accepts a name that is converted from text, which has the default collation in PostgreSQL.
CREATE TYPE entry AS (code name, number int);
CREATE TABLE codes AS SELECT 'a'::text AS code;
CREATE FUNCTION make_entry(code text, number int) RETURNS entry LANGUAGE sql AS 'SELECT ROW(code, number)';
SELECT (make_entry(code, generate_series(1, 2))).number FROM codes;
-- expected: SELECT 2 [('1',), ('2',)]
SELECT (make_entry(code, generate_series(1, 2))).code FROM codes;
-- expected: SELECT 2 [('a',), ('a',)]
-- actual: SELECT 1 [('a',)]

-- case: name_column_of_row_keeps_call
-- planner/constant_folding.cc FindConstructorField selects a name field only if it is a literal or a parameter.
CREATE TYPE entry AS (code name, number int);
CREATE TABLE codes AS SELECT 'a'::name AS code;
SELECT (ROW(code, generate_series(1, 2))::entry).code FROM codes;
-- expected: SELECT 1 [('a',)]
-- actual: SELECT 2 [('a',), ('a',)]

-- case: omitted_domain_key_keeps_value
-- analyzer/grouping.cc MergeRelabelings finds no cast from a domain to its base type.
CREATE DOMAIN currency_code AS text;
CREATE TABLE payments (id int PRIMARY KEY, currency currency_code);
INSERT INTO payments VALUES (1, 'USD');
CREATE TABLE refunds AS SELECT 'USD'::text AS currency;
SELECT p.currency BETWEEN 'A' AND 'Z' FROM payments p LEFT JOIN refunds USING (currency) GROUP BY id, ROLLUP (currency);
-- expected: SELECT 2 [('t',), (None,)]
-- actual: SELECT 2 [('t',), ('t',)]

-- case: cast_of_using_column_reads_other_key
-- A cast of a USING column to the type of its input has no node, so it reads the key of the USING column.
CREATE TABLE payments AS SELECT 'USD'::text AS currency;
CREATE TABLE refunds AS SELECT 'USD'::varchar(3) AS currency;
SELECT currency::varchar(3) FROM payments RIGHT JOIN refunds r USING (currency) GROUP BY ROLLUP (r.currency, currency);
-- expected: SELECT 3 [('USD',), ('USD',), (None,)]
-- actual: SELECT 3 [('USD',), (None,), (None,)]

-- case: domain_using_column_shares_grouping_key
-- analyzer/from_analyzer.cc MergeUsingColumns does not distinguish a USING column from its input of a domain type.
CREATE DOMAIN currency_code AS text;
CREATE TABLE payments AS SELECT 'USD'::currency_code AS currency;
CREATE TABLE refunds AS SELECT 'USD'::text AS currency;
SELECT currency FROM payments p LEFT JOIN refunds USING (currency) GROUP BY ROLLUP (p.currency, currency);
-- expected: SELECT 3 [('USD',), (None,), (None,)]
-- actual: SELECT 3 [('USD',), ('USD',), (None,)]

-- case: right_join_using_column_keeps_padding
-- analyzer/from_analyzer.cc MergeUsingColumns prefers the type of the right input of a RIGHT JOIN. PostgreSQL prefers the left.
CREATE TABLE payments AS SELECT 'USD'::text AS currency;
CREATE TABLE refunds AS SELECT 'USD'::char(5) AS currency;
SELECT currency FROM payments RIGHT JOIN refunds USING (currency);
-- expected: SELECT 1 [('USD',)]
-- actual: SELECT 1 [('USD  ',)]

-- case: positions_of_field_and_column_share_key
-- analyzer/grouping.cc MergeRepeatedKeys merges two outputs that GROUP BY selects by position.
CREATE TABLE payments AS SELECT 10 AS amount;
SELECT (p).amount, amount FROM payments p GROUP BY GROUPING SETS (1, 2);
-- expected: SELECT 2 [('10', None), (None, '10')]
-- actual: SELECT 2 [('10', '10'), ('10', '10')]

-- case: window_literal_reads_grouping_key
-- analyzer/grouping.cc ShareKeysWithOrderings matches a literal without a type with a group key.
SELECT count(*) OVER (PARTITION BY 'a' COLLATE "C") GROUP BY ROLLUP ('a' COLLATE "C");
-- expected: SELECT 2 [('2',), ('2',)]
-- actual: SELECT 2 [('1',), ('1',)]
SELECT 'total', count(*) OVER (ORDER BY 'total') GROUP BY ROLLUP (1);
-- expected: SELECT 2 [('total', '2'), (None, '2')]
