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
