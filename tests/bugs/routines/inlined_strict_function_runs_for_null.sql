-- IsStrictExpression accepts every node without arguments, including a call of a function that is not strict.
CREATE TABLE fees (amount int);
CREATE FUNCTION charge_fee() RETURNS int LANGUAGE sql AS $$ INSERT INTO fees VALUES (5) RETURNING amount $$;
CREATE FUNCTION find_amount() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
CREATE FUNCTION add_fee(amount int) RETURNS int LANGUAGE sql STRICT AS $$ SELECT amount + charge_fee() $$;
SELECT add_fee(find_amount());
SELECT count(*) FROM fees;
-- expected: SELECT 1 [('0',)]
DELETE FROM fees;
CREATE FUNCTION sum_fees() RETURNS bigint LANGUAGE sql STABLE AS $$ SELECT coalesce(sum(amount), 0) FROM fees $$;
CREATE FUNCTION sum_other_fees(amount int) RETURNS bigint LANGUAGE sql STRICT AS $$ SELECT sum_fees() - amount $$;
SELECT sum_other_fees(charge_fee());
-- expected: SELECT 1 [('0',)]
