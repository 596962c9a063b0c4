-- The rows of VALUES are stored for all outer rows if they are an input of a join in a correlated subquery.
CREATE TABLE accounts (id int PRIMARY KEY);
INSERT INTO accounts VALUES (0), (1);
SELECT set_config('app.id', n::text, false), (SELECT setting FROM accounts JOIN (VALUES (0, current_setting('app.id')), (1, current_setting('app.id'))) v (parity, setting) ON parity = id WHERE id = n % 2) FROM generate_series(1, 4) n;
-- expected: SELECT 4 [('1', '1'), ('2', '2'), ('3', '3'), ('4', '4')]
