-- IsCompatibleVersion (routines/value_converter.cc) accepts appended fields, but ConvertRow discards their values. The moved row loses its currency.
CREATE TABLE postings (id int PRIMARY KEY, amount bigint);
CREATE TABLE archived_postings (LIKE postings);
INSERT INTO postings VALUES (1, 100);
CREATE PROCEDURE archive_posting(posting_id int) LANGUAGE plpgsql AS $$ DECLARE posting postings%ROWTYPE; BEGIN DELETE FROM postings WHERE id = posting_id RETURNING * INTO posting; INSERT INTO archived_postings VALUES (posting.*); END $$;
/* session 2 */ BEGIN;
/* session 2 */ ALTER TABLE postings ADD currency text DEFAULT 'EUR'; ALTER TABLE archived_postings ADD currency text;
CALL archive_posting(1);
/* session 2 */ COMMIT;
SELECT * FROM archived_postings;
-- expected: SELECT 1 [('1', '100', 'EUR')]
-- actual: SELECT 1 [('1', '100', None)]
