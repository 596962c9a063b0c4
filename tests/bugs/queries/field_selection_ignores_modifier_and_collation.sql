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
