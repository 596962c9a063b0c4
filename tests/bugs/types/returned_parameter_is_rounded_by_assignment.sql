-- analyzer/modification_analyzer.cc AnalyzeUpdate analyzes SET before RETURNING. PostgreSQL uses the opposite order.
CREATE DOMAIN amount AS numeric(18, 2);
CREATE TABLE accounts AS SELECT 1::amount AS balance;
PREPARE set_balance AS UPDATE accounts SET balance = $1 RETURNING $1 - balance;
EXECUTE set_balance(7.125);
-- expected: UPDATE 1 [('-0.005',)]
-- actual: UPDATE 1 [('0.00',)]
