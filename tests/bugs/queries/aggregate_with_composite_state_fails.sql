-- catalog/catalog.cc, VisitTypes: omits Routine::aggregate.state_type, which therefore has no fields or labels.
CREATE TYPE totals AS (amount int, weight int);
CREATE FUNCTION add_amount(state totals, amount int) RETURNS totals LANGUAGE sql AS 'SELECT state.amount + amount, state.weight + 1';
CREATE AGGREGATE sum_amounts(int) (sfunc = add_amount, stype = totals, initcond = '(0,0)');
SELECT sum_amounts(n) FROM generate_series(1, 3) n;
-- expected: SELECT 1 [('(6,3)',)]
