-- Frame::EvaluateSimpleExpression (routines/frame_queries.cc) begins a statement only for a user's routine. A built-in function therefore
-- reads the catalog from before the lock wait, and the snapshot of the outer statement.
CREATE FUNCTION ensure_table() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock(1); IF to_regclass('postings_2027') IS NULL THEN CREATE TABLE postings_2027 (id int); END IF; END $$;
/* session 2 */ BEGIN; SELECT ensure_table();
SELECT ensure_table();
-- expected: SELECT 1 [('',)]
-- actual: ERROR 42P07
/* session 2 */ COMMIT;
