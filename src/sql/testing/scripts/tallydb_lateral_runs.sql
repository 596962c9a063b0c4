-- The runs of a lateral item with side effects, where PostgreSQL's depend on its plan.
CREATE SEQUENCE numbers;
CREATE FUNCTION allocate_number(int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('numbers'); END $$;
CREATE TABLE fees (amount int);
INSERT INTO fees VALUES (5), (5);
CREATE TABLE jobs (id int PRIMARY KEY);
INSERT INTO jobs VALUES (1), (2), (3);
-- Equal rows have separate runs. An earlier item can multiply them, and a later one does not.
SELECT count(*), count(DISTINCT number) FROM fees, allocate_number(amount) number, jobs;
> 6|2
SELECT count(*), count(DISTINCT number) FROM (VALUES (5), (5)) fees (amount), allocate_number(amount) number, jobs;
> 6|2
SELECT count(*), count(DISTINCT number) FROM jobs, fees, LATERAL (SELECT allocate_number(amount)) number;
> 6|2
SELECT count(*), count(DISTINCT number) FROM jobs, fees, LATERAL (SELECT allocate_number(amount + id)) number;
> 6|6
SELECT count(*), count(DISTINCT number) FROM jobs, fees CROSS JOIN allocate_number(amount) number;
> 6|2
SELECT count(*), count(DISTINCT number) FROM fees FULL JOIN jobs j (amount) USING (amount), allocate_number(amount) number, jobs;
> 15|5
-- Each run of a correlated query has its own results.
SELECT count(DISTINCT (SELECT min(number) FROM fees, allocate_number(amount + o.id) number, jobs)) FROM jobs o;
> 3
WITH RECURSIVE chain (depth, number) AS (SELECT 0, 0::bigint UNION SELECT depth + 1, new_number FROM chain, allocate_number(depth) new_number, jobs WHERE depth < 3) SELECT count(*), count(DISTINCT number) FROM chain;
> 4|4
-- So has each execution of a prepared statement.
PREPARE allocate AS SELECT max(number) FROM fees, allocate_number(amount) number, jobs;
SELECT setval('numbers', 100);
> 100
EXECUTE allocate;
> 102
EXECUTE allocate;
> 104
-- The item is not read beyond the rows that the statement needs.
SELECT number FROM fees, LATERAL (SELECT allocate_number(amount) number FROM jobs) item, (VALUES (1), (2)) legs LIMIT 1;
> 105
SELECT currval('numbers');
> 105
