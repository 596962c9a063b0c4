-- Source paths start at src/sql. A Parse message has the same effect as each PREPARE.

-- case: domain_parameter_is_rounded_in_one_use_only
-- analyzer/statement_builder.cc Coerce infers the base type, not the domain, so only the first use of $1 is rounded and checked.
CREATE DOMAIN amount AS numeric(18, 2);
CREATE TABLE accounts (id int PRIMARY KEY, balance amount);
CREATE TABLE transfers (amount amount);
INSERT INTO accounts VALUES (1, 100), (2, 100);
PREPARE add_transfer AS WITH transfer AS (INSERT INTO transfers VALUES ($1)) UPDATE accounts SET balance = balance + CASE id WHEN 1 THEN -$1 ELSE $1 END;
EXECUTE add_transfer(7.125);
SELECT min(balance), max(balance), sum(balance) FROM accounts;
-- expected: SELECT 1 [('92.87', '107.13', '200.00')]
-- actual: SELECT 1 [('92.88', '107.13', '200.01')]

-- case: untyped_operand_of_domain_array_ignores_domain
-- analyzer/user_type_coercion.cc FindPolymorphicType replaces the element's domain by its base type if a call has two polymorphic
-- arguments, and SelectCommonValueType keeps the array's descriptor without its modifier.
CREATE DOMAIN amount AS numeric(18, 2);
CREATE TABLE plans (id int PRIMARY KEY, fees amount[]);
INSERT INTO plans VALUES (1, '{7.125}'), (2, NULL);
SELECT fees = '{7.125}', fees @> '{7.125}', array_remove(fees, '7.125'), fees || '{7.125}' FROM plans WHERE id = 1;
-- expected: SELECT 1 [('t', 't', '{}', '{7.13,7.13}')]
-- actual: SELECT 1 [('f', 'f', '{7.13}', '{7.13,7.125}')]
CREATE TABLE copied_plans AS SELECT id, coalesce(fees, '{1.234}') AS fees FROM plans;
SELECT fees, pg_typeof(fees) FROM copied_plans WHERE id = 2;
-- expected: SELECT 1 [('{1.23}', 'amount[]')]
-- actual: SELECT 1 [('{1.234}', 'amount[]')]

-- case: prepared_statement_infers_parameter_types_again
-- session/prepared_statement.cc UpdatePlan first compiles without the fixed parameter types, and returns the error of that attempt.
CREATE TABLE holds (amount int, remaining_amount int);
PREPARE add_hold AS INSERT INTO holds VALUES ($1, $1);
EXECUTE add_hold(5);
/* session 2 */ ALTER TABLE holds ALTER amount TYPE bigint;
EXECUTE add_hold(5);
-- expected: INSERT 0 1
-- actual: ERROR 42P08

-- case: prepared_row_result_fails_after_column_change
-- session/prepared_statement.cc CheckResultIsUnchanged also compares the fields of a composite result, which RowDescription omits.
CREATE TABLE payments (id int PRIMARY KEY, reference varchar(5));
INSERT INTO payments VALUES (1, 'a');
PREPARE list_payments AS SELECT array_agg(ROW(id, reference)) FROM payments;
PREPARE get_payment AS SELECT payments FROM payments;
EXECUTE list_payments;
EXECUTE get_payment;
/* session 2 */ ALTER TABLE payments ALTER reference TYPE varchar(10), ADD note text;
EXECUTE list_payments;
-- expected: SELECT 1 [('{"(1,a)"}',)]
-- actual: ERROR 0A000
EXECUTE get_payment;
-- expected: SELECT 1 [('(1,a,)',)]
-- actual: ERROR 0A000

-- case: row_field_parameter_is_described_as_text
-- analyzer/user_type_coercion.cc CoerceRecord converts the value of a parameter that the row constructor has typed as text.
-- A driver that encodes by the described type, such as asyncpg, refuses a number, and another use of the parameter is text.
CREATE TYPE price AS (amount int, currency text);
PREPARE check_price AS SELECT ROW($1, 'EUR')::price, $1 < '10';
SELECT parameter_types FROM pg_prepared_statements;
-- expected: SELECT 1 [('{integer}',)]
-- actual: SELECT 1 [('{text}',)]
EXECUTE check_price('9');
-- expected: SELECT 1 [('(9,EUR)', 't')]
-- actual: SELECT 1 [('(9,EUR)', 'f')]

-- case: conflict_target_misses_index_on_domain_array
-- analyzer/user_type_coercion.cc UnifyPolymorphicArguments applies the domain to the statement's literal, but not to that of the index.
CREATE DOMAIN currency AS varchar(3);
CREATE TABLE wallets (id int, currencies currency[]);
CREATE UNIQUE INDEX ON wallets (id) WHERE currencies @> '{EUR}';
INSERT INTO wallets VALUES (1, '{EUR}'), (1, '{EUR}') ON CONFLICT (id) WHERE currencies @> '{EUR}' DO NOTHING;
-- expected: INSERT 0 1
-- actual: ERROR 42P10
CREATE UNIQUE INDEX ON wallets (array_remove(currencies, 'USD'));
INSERT INTO wallets VALUES (2, '{GBP}'), (3, '{GBP,USD}') ON CONFLICT (array_remove(currencies, 'USD')) DO NOTHING;
-- expected: INSERT 0 1
-- actual: ERROR 42P10

-- case: added_interval_default_differs_between_rows
-- analyzer/statement_builder.cc CoerceRepresentation treats the default as a query for existing rows, and as a stored definition for new ones.
CREATE TABLE holds AS SELECT 1 AS id;
ALTER TABLE holds ADD duration interval DEFAULT '30'::text::interval day;
INSERT INTO holds VALUES (2);
SELECT count(DISTINCT duration) FROM holds;
-- expected: SELECT 1 [('1',)]
-- actual: SELECT 1 [('2',)]

-- case: returned_parameter_is_rounded_by_assignment
-- analyzer/modification_analyzer.cc AnalyzeUpdate analyzes SET before RETURNING. PostgreSQL uses the opposite order.
CREATE DOMAIN amount AS numeric(18, 2);
CREATE TABLE accounts AS SELECT 1::amount AS balance;
PREPARE set_balance AS UPDATE accounts SET balance = $1 RETURNING $1 - balance;
EXECUTE set_balance(7.125);
-- expected: UPDATE 1 [('-0.005',)]
-- actual: UPDATE 1 [('0.00',)]

-- case: returning_does_not_determine_parameter_type
-- The cause is that of returned_parameter_is_rounded_by_assignment.
CREATE DOMAIN amount AS numeric(18, 2);
CREATE TABLE accounts (balance amount);
PREPARE set_balance AS UPDATE accounts SET balance = $1 RETURNING $1 + 0;
SELECT parameter_types FROM pg_prepared_statements;
-- expected: SELECT 1 [('{integer}',)]
-- actual: SELECT 1 [('{amount}',)]

-- case: coalesce_of_domain_array_does_not_round
-- The common type of the two arrays is numeric[]. PostgreSQL selects the first one, amount[].
CREATE DOMAIN amount AS numeric(18, 2);
CREATE TABLE plans AS SELECT NULL::amount[] AS fees, '{1.234}'::numeric[] AS default_fees;
SELECT coalesce(fees, default_fees) FROM plans;
-- expected: SELECT 1 [('{1.23}',)]
-- actual: SELECT 1 [('{1.234}',)]

-- case: array_function_result_loses_element_domain
-- The result of the inner call has the type numeric[], so the outer call does not apply the domain.
CREATE DOMAIN amount AS numeric(18, 2);
CREATE TABLE plans AS SELECT '{}'::amount[] AS fees;
SELECT array_append(array_append(fees, '1.11'), '2.222') FROM plans;
-- expected: SELECT 1 [('{1.11,2.22}',)]
-- actual: SELECT 1 [('{1.11,2.222}',)]

-- case: unevaluated_literal_skips_nested_domain_check
-- The domain of an element or field is checked during evaluation. PostgreSQL checks it during the input of the literal.
CREATE DOMAIN quantity AS int CHECK (VALUE > 0);
CREATE TYPE item AS (id int, quantity quantity);
CREATE TABLE orders (quantities quantity[], item item);
UPDATE orders SET quantities = '{0}';
-- expected: ERROR 23514
-- actual: UPDATE 0
UPDATE orders SET item = '(1,0)';
-- expected: ERROR 23514
-- actual: UPDATE 0

-- case: nested_stored_call_loses_element_domain
CREATE DOMAIN amount AS numeric(18, 2) CHECK (VALUE > 0);
CREATE TABLE plans (fees amount[], all_fees numeric[] GENERATED ALWAYS AS ((fees || '{1.111}' || '{2.222}')::numeric[] || '{3.333}') STORED);
INSERT INTO plans VALUES ('{}') RETURNING all_fees;
-- expected: INSERT 0 1 [('{1.11,2.22,3.333}',)]

-- case: assigned_row_field_parameter_is_described_as_text
CREATE TYPE price AS (amount int, currency text);
CREATE TYPE offer AS (price price, due_date date);
CREATE TABLE orders (offer offer, prices price[]);
PREPARE add_order AS INSERT INTO orders VALUES (ROW(ROW($1, $2), $3), ARRAY[ROW($4, 'EUR'), ROW($4, 'USD')]::price[]);
SELECT parameter_types FROM pg_prepared_statements;
-- expected: SELECT 1 [('{integer,text,date,integer}',)]

-- case: rare_date_input_is_refused
-- types/datetime_input.cc accepts one separator between two fields, and allballs only as a whole time.
SELECT '2024--03--01'::date;
-- expected: SELECT 1 [('2024-03-01',)]
-- actual: ERROR 22007
SELECT '2024-03-01 allballs'::date;
-- expected: SELECT 1 [('2024-03-01',)]
-- actual: ERROR 22007

-- case: rare_network_input_is_refused
-- types/network_address.cc reads only decimal octets, and inet_pton requires four of them in an IPv6 address.
SELECT '0x0a'::cidr;
-- expected: SELECT 1 [('10.0.0.0/8',)]
-- actual: ERROR 22P02
SELECT '::ffff:1.2.3'::inet;
-- expected: SELECT 1 [('::ffff:1.2.3.0',)]
-- actual: ERROR 22P02

-- case: unevaluated_literal_skips_routine_domain_check
-- Analysis has no session, so it runs only the constraints that IsPureDomainCheck accepts.
CREATE FUNCTION is_positive(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN $1 > 0; END';
CREATE DOMAIN quantity AS int CHECK (is_positive(VALUE));
CREATE TABLE orders (quantities quantity[]);
UPDATE orders SET quantities = '{0}';
-- expected: ERROR 23514
-- actual: UPDATE 0
