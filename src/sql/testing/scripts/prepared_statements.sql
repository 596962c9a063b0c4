CREATE TABLE t (id bigint PRIMARY KEY, name varchar(5), amount numeric(10, 2));
PREPARE add AS INSERT INTO t VALUES ($1, $2, $3);
PREPARE add AS SELECT 1;
> ERROR 42P05
PREPARE get (bigint) AS SELECT * FROM t WHERE id = $1;
EXECUTE add (1, 'it''s', 1.005);
= INSERT 0 1
EXECUTE add (-1 - 1, upper('b'), NULL);
EXECUTE add (3, 'too long', 1);
> ERROR 22001
EXECUTE add (true, 'a', 1);
> ERROR 42804
EXECUTE add (1);
> ERROR 42601
EXECUTE get ('1');
> 1|it's|1.01
EXECUTE get (-2);
> -2|B|NULL

-- A plan follows DDL, unless its result type changes.
TRUNCATE t;
CREATE INDEX ON t (name);
EXECUTE add (1, 'new', 2);
EXECUTE get (1);
> 1|new|2.00
ALTER TABLE t ADD COLUMN note text;
EXECUTE get (1);
> ERROR 0A000
DEALLOCATE get;
EXECUTE get (1);
> ERROR 26000
DEALLOCATE ALL;
DEALLOCATE add;
> ERROR 26000

-- Statements that share a plan keep the meaning of their literals.
INSERT INTO t VALUES (2, 'a;b', -5), (3, '--', 7);
SELECT id, amount FROM t ORDER BY 2 LIMIT 1;
> 2|-5.00
SELECT id, amount FROM t ORDER BY 1 LIMIT 1;
> 1|2.00
SELECT id % 2, count(*) FROM t GROUP BY id % 2 ORDER BY 1;
> 0|1
> 1|2
SELECT pg_typeof(2147483647), pg_typeof(2147483648), pg_typeof(-2147483648), pg_typeof(9223372036854775808);
> integer|bigint|integer|numeric
SELECT 5 -3, 5 - -3, (-2) ^ 2, 1.50, .5, 1e2, 1.239::numeric(4, 2);
> 2|8|4|1.50|0.5|100|1.24
SELECT -1::text;
> ERROR 42883
SELECT 'a' /* 'b' */ || "name" FROM t WHERE name = 'a;b'; -- ';
> aa;b
SELECT E'a\'b', $$c'd$$, date '2024-02-29', interval '1' day, 'x' IS NULL;
> a'b|c'd|2024-02-29|1 day|f
SELECT id FROM t WHERE id = 'abc';
> ERROR 22P02
SELECT $1; SELECT 1;
> ERROR 42P02

-- Cursors keep their snapshot through later statements.
DECLARE c CURSOR FOR SELECT 1;
> ERROR 25P01
BEGIN;
DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id;
DECLARE held CURSOR WITH HOLD FOR SELECT id FROM t ORDER BY id DESC;
FETCH 1 FROM c;
> 1
DELETE FROM t;
MOVE 1 FROM c;
= MOVE 1
FETCH ALL FROM c;
> 3
= FETCH 1
COMMIT;
FETCH c;
> ERROR 34000
FETCH 2 FROM held;
> 3
> 2
CLOSE held;
CLOSE held;
> ERROR 34000
