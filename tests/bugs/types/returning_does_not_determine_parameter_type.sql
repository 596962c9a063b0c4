-- The cause is that of returned_parameter_is_rounded_by_assignment.
CREATE DOMAIN amount AS numeric(18, 2);
CREATE TABLE accounts (balance amount);
PREPARE set_balance AS UPDATE accounts SET balance = $1 RETURNING $1 + 0;
SELECT parameter_types FROM pg_prepared_statements;
-- expected: SELECT 1 [('{integer}',)]
-- actual: SELECT 1 [('{amount}',)]
