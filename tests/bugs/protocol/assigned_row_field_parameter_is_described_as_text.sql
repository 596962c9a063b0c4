CREATE TYPE price AS (amount int, currency text);
CREATE TYPE offer AS (price price, due_date date);
CREATE TABLE orders (offer offer, prices price[]);
PREPARE add_order AS INSERT INTO orders VALUES (ROW(ROW($1, $2), $3), ARRAY[ROW($4, 'EUR'), ROW($4, 'USD')]::price[]);
SELECT parameter_types FROM pg_prepared_statements;
-- expected: SELECT 1 [('{integer,text,date,integer}',)]
