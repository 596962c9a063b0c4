-- flags: open
CREATE FUNCTION get_fee(amount int) RETURNS int LANGUAGE sql AS 'SELECT 1';
DO $$ BEGIN PERFORM 'get_fee'::regproc::regprocedure; END $$;
-- expected: DO
-- actual: ERROR 42846
