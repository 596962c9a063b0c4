-- AddGate (planner/query_planner.cc) applies only if FROM has side effects. PostgreSQL tests a condition without columns first in every plan,
-- so the repeated payment is not made.
CREATE TABLE payments (request_key text);
INSERT INTO payments VALUES ('a');
CREATE FUNCTION pay(new_key text) RETURNS bool LANGUAGE sql AS 'INSERT INTO payments VALUES (new_key) RETURNING true';
SELECT 'paid' WHERE pay('a') AND NOT EXISTS (SELECT FROM payments WHERE request_key = 'a');
SELECT count(*) FROM payments;
-- expected: SELECT 1 [('1',)]
-- actual: SELECT 1 [('2',)]
