-- Same cause: the template has numeric($2, $3), and its error does not restore the literals.
PREPARE echo_amount (numeric) AS SELECT $1;
EXECUTE echo_amount(1.234::numeric(18, 2));
-- expected: SELECT 1 [('1.23',)]
-- actual: ERROR 42601
