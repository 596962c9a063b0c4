-- plpgsql/query_statements.cc VisitQueries gives a parameter the type modifier of its argument.
CREATE DOMAIN price AS numeric(5, 1);
DO $$ DECLARE amount numeric(5, 1) := 1.5; fee price := 1.5; BEGIN EXECUTE 'CREATE TABLE payments AS SELECT $1 AS amount, $2 AS fee' USING amount, fee; END $$;
INSERT INTO payments VALUES (1.2345, 1.2345);
SELECT * FROM payments;
-- expected: SELECT 2 [('1.2345', '1.2'), ('1.5', '1.5')]
