-- Subqueries, set operations and WITH queries.
CREATE TABLE a (id int PRIMARY KEY, x int);
CREATE TABLE b (id int PRIMARY KEY, x bigint, y numeric);
INSERT INTO a VALUES (1, 1), (2, 2), (3, NULL), (4, 4);
= INSERT 0 4
INSERT INTO b VALUES (1, 1, 1.0), (2, 1, 1.00), (3, 4, NULL), (4, NULL, 2);
= INSERT 0 4
SELECT id, (SELECT count(*) FROM b WHERE b.x = a.x), (SELECT max(id) FROM b), (SELECT y FROM b WHERE b.id = a.id + 2) FROM a ORDER BY id;
> 1|2|4|NULL
> 2|0|4|2
> 3|0|4|NULL
> 4|1|4|NULL
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.x = a.x) ORDER BY id;
> 1
> 4
SELECT id FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.x = a.x) ORDER BY id;
> 2
> 3
SELECT id FROM a WHERE x IN (SELECT x FROM b) ORDER BY id;
> 1
> 4
SELECT id FROM a WHERE x IN (SELECT y FROM b) ORDER BY id;
> 1
> 2
SELECT id FROM a WHERE id IN (SELECT x FROM b ORDER BY id LIMIT 2) ORDER BY id;
> 1
SELECT id FROM a WHERE x NOT IN (SELECT x FROM b) ORDER BY id;
= SELECT 0
SELECT id FROM a WHERE x NOT IN (SELECT x FROM b WHERE x IS NOT NULL) ORDER BY id;
> 2
SELECT id, x IN (SELECT x FROM b), x IN (SELECT x FROM b WHERE false), x > ALL (SELECT x FROM b WHERE id < 3), x < ANY (SELECT x FROM b) FROM a ORDER BY id;
> 1|t|f|f|t
> 2|NULL|f|t|t
> 3|NULL|f|NULL|NULL
> 4|t|f|t|NULL
SELECT id, (id, x) IN (SELECT id, x FROM b), (id, x) NOT IN (SELECT id, x FROM b) FROM a ORDER BY id;
> 1|t|f
> 2|f|t
> 3|NULL|NULL
> 4|NULL|NULL
SELECT id FROM a WHERE (id, x) IN (SELECT id, x FROM b);
> 1
SELECT id FROM a WHERE x IN (SELECT x FROM b WHERE b.id <> a.id) ORDER BY id;
> 1
> 4
SELECT id, ARRAY(SELECT b.id FROM b WHERE b.x <= a.x ORDER BY 1 DESC) FROM a ORDER BY id;
> 1|{2,1}
> 2|{2,1}
> 3|{}
> 4|{3,2,1}
SELECT id, (SELECT sum((SELECT a.id * b.id)) FROM b) FROM a ORDER BY id;
> 1|10
> 2|20
> 3|30
> 4|40
SELECT id, (SELECT count(*) FROM b JOIN a c ON c.x = b.x AND c.id >= a.id) FROM a ORDER BY id;
> 1|3
> 2|1
> 3|1
> 4|1
SELECT id FROM a WHERE id = (SELECT max(x) FROM b);
> 4
SELECT * FROM (SELECT id, x * 2 AS doubled FROM a) t WHERE id = 2 AND doubled > 0;
> 2|4
SELECT * FROM (SELECT id FROM a ORDER BY id LIMIT 2) t WHERE id > 1;
> 2
SELECT * FROM (SELECT DISTINCT ON (x) x, id FROM b ORDER BY x, id) t WHERE id = 2;
= SELECT 0
SELECT x FROM a UNION ALL SELECT x FROM b UNION ALL SELECT '7' ORDER BY x LIMIT 7;
> 1
> 1
> 1
> 2
> 4
> 4
> 7
SELECT x FROM a UNION SELECT x FROM b ORDER BY 1 DESC;
> NULL
> 4
> 2
> 1
SELECT x FROM a INTERSECT SELECT x FROM b ORDER BY 1;
> 1
> 4
> NULL
SELECT x FROM a EXCEPT SELECT x FROM b ORDER BY 1;
> 2
(SELECT id FROM a ORDER BY id DESC LIMIT 1) UNION ALL (SELECT NULL) ORDER BY 1;
> 4
> NULL
SELECT * FROM (SELECT id, 'a' AS origin FROM a UNION ALL SELECT id, 'b' FROM b) t WHERE id = 2 ORDER BY origin;
> 2|a
> 2|b
WITH totals(key, total) AS (SELECT x, count(*) FROM b GROUP BY x) SELECT a.id, total FROM a JOIN totals ON key = a.x ORDER BY 1;
> 1|2
> 4|1
WITH t AS (SELECT id FROM a), u AS (SELECT id + 1 AS id FROM t) SELECT t.id FROM t JOIN u USING (id) ORDER BY 1;
> 2
> 3
> 4
WITH a AS MATERIALIZED (SELECT id * 10 AS id FROM a) SELECT * FROM a WHERE id > 30;
> 40
WITH r AS (SELECT random() AS value) SELECT count(DISTINCT value) FROM r, generate_series(1, 5);
> 1
SELECT id, (WITH t AS (SELECT b.id FROM b WHERE b.id <= a.id) SELECT count(*) FROM t, t u) FROM a ORDER BY id;
> 1|1
> 2|4
> 3|9
> 4|16
WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t WHERE n < 4) SELECT * FROM t;
> 1
> 2
> 3
> 4
WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT a.id % 4 + 1 FROM a JOIN t ON t.n = a.id) SELECT n FROM t ORDER BY 1;
> 1
> 2
> 3
> 4
WITH RECURSIVE t(n, depth) AS (SELECT 1, 0 UNION ALL SELECT b.id, depth + 1 FROM b JOIN t ON b.x = t.n AND b.id > t.n), u AS (SELECT 2) SELECT * FROM t, u ORDER BY 1;
> 1|0|2
> 2|1|2
-- Errors.
SELECT (SELECT id FROM a);
> ERROR 21000
SELECT (SELECT id, x FROM a);
> ERROR 42601
SELECT 1 IN (SELECT id, x FROM a);
> ERROR 42601
SELECT 1 UNION SELECT 1, 2;
> ERROR 42601
SELECT 1 UNION SELECT true;
> ERROR 42804
SELECT id FROM a UNION SELECT id FROM b ORDER BY id + 1;
> ERROR 0A000
WITH t AS (SELECT 1), t AS (SELECT 2) SELECT 1;
> ERROR 42712
WITH t(p, q) AS (SELECT 1) SELECT 1;
> ERROR 42P10
WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 0.5 FROM t) SELECT * FROM t;
> ERROR 42804
