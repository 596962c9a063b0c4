-- A routine compiles without a literal context (StatementBuilder::CoerceLiteral), so the cast runs at the first FETCH,
-- after the function's SET clause has ended. With EXECUTE, PostgreSQL's result does not depend on a cached plan.
CREATE TABLE postings (id int PRIMARY KEY, posted_at timestamptz);
INSERT INTO postings SELECT n, timestamptz '2024-01-01 00:00+00' + n * interval '1 hour' FROM generate_series(1, 48) n;
CREATE FUNCTION open_report(day date) RETURNS refcursor LANGUAGE plpgsql SET TimeZone = 'Asia/Tokyo' AS $$ DECLARE report refcursor := 'report'; BEGIN OPEN report FOR EXECUTE format('SELECT count(*) FROM postings WHERE posted_at < %L', day); RETURN report; END $$;
BEGIN;
SET LOCAL TimeZone = 'UTC';
SELECT open_report('2024-01-02');
FETCH ALL FROM report;
-- expected: FETCH 1 [('14',)]
-- actual: FETCH 1 [('23',)]
COMMIT;
