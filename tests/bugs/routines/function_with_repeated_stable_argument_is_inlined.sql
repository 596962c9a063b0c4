-- CanInlineBody counts the nodes of a repeated argument. PostgreSQL uses its cost, which is 100 for a routine, and does not inline.
CREATE TABLE fees (amount int);
CREATE FUNCTION charge_fee() RETURNS int LANGUAGE sql AS $$ INSERT INTO fees VALUES (5) RETURNING amount $$;
CREATE FUNCTION get_limit() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN 0; END $$;
CREATE FUNCTION select_fee(fee_limit int, fee int) RETURNS int LANGUAGE sql AS $$ SELECT CASE WHEN fee_limit > 0 THEN fee ELSE fee_limit END $$;
SELECT select_fee(get_limit(), charge_fee());
SELECT count(*) FROM fees;
-- expected: SELECT 1 [('1',)]
