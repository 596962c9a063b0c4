CREATE TABLE parents (id bigint PRIMARY KEY, code text UNIQUE, balance int);
CREATE TABLE plain (id int PRIMARY KEY, parent_id int REFERENCES parents);
CREATE TABLE cascading (id int PRIMARY KEY, code text REFERENCES parents (code) ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE nulling (id int, cascading_id int DEFAULT 3 REFERENCES cascading ON DELETE SET NULL ON UPDATE SET DEFAULT);
CREATE INDEX ON cascading (code);
INSERT INTO parents VALUES (1, 'a', 0), (2, 'b', 0), (3, 'c', 0);
= INSERT 0 3
INSERT INTO plain VALUES (1, 1), (2, NULL);
= INSERT 0 2
INSERT INTO plain VALUES (3, 9);
> ERROR 23503
UPDATE plain SET parent_id = 9 WHERE id = 1;
> ERROR 23503
DELETE FROM parents WHERE id = 1;
> ERROR 23503
UPDATE parents SET id = 7 WHERE id = 1;
> ERROR 23503
UPDATE parents SET id = id, balance = 5 WHERE id = 1;
= UPDATE 1
INSERT INTO cascading VALUES (1, 'b'), (2, 'b'), (3, 'c'), (4, 'c');
= INSERT 0 4
INSERT INTO cascading VALUES (5, 'z');
> ERROR 23503
INSERT INTO nulling VALUES (1, 1), (2, 4);
= INSERT 0 2
UPDATE parents SET code = 'bb' WHERE id = 2;
= UPDATE 1
SELECT * FROM cascading ORDER BY id;
> 1|bb
> 2|bb
> 3|c
> 4|c
DELETE FROM parents WHERE id = 2;
= DELETE 1
UPDATE cascading SET id = 40 WHERE id = 4;
= UPDATE 1
SELECT * FROM cascading ORDER BY id;
> 3|c
> 40|c
SELECT * FROM nulling ORDER BY id;
> 1|NULL
> 2|3
UPDATE cascading SET id = 30 WHERE id = 3;
> ERROR 23503
-- Constraints are checked at the end of the statement.
WITH child AS (INSERT INTO plain VALUES (4, 50)) INSERT INTO parents VALUES (50);
= INSERT 0 1
WITH child AS (DELETE FROM plain WHERE id = 4) DELETE FROM parents WHERE id = 50;
= DELETE 1
INSERT INTO plain VALUES (1, 77) ON CONFLICT (id) DO UPDATE SET parent_id = excluded.parent_id;
> ERROR 23503
CREATE TABLE tree (id int PRIMARY KEY, parent_id int REFERENCES tree ON DELETE CASCADE ON UPDATE CASCADE);
INSERT INTO tree VALUES (4, 3), (3, 2), (2, 1), (1, 1), (9, NULL);
= INSERT 0 5
UPDATE tree SET id = id + 10;
= UPDATE 5
SELECT * FROM tree ORDER BY id;
> 11|11
> 12|11
> 13|12
> 14|13
> 19|NULL
DELETE FROM tree WHERE id = 12;
= DELETE 1
SELECT * FROM tree ORDER BY id;
> 11|11
> 19|NULL
-- NO ACTION accepts a key that another row has taken over; RESTRICT does not.
CREATE TABLE pairs (a int, b text, PRIMARY KEY (a, b));
CREATE TABLE pair_users (b text, a int, FOREIGN KEY (b, a) REFERENCES pairs (b, a));
INSERT INTO pairs VALUES (1, 'x'), (2, 'x');
= INSERT 0 2
INSERT INTO pair_users VALUES ('x', 1), ('y', NULL);
= INSERT 0 2
INSERT INTO pair_users VALUES ('y', 1);
> ERROR 23503
UPDATE pairs SET a = a - 1;
= UPDATE 2
CREATE TABLE strict_users (a int, b text, FOREIGN KEY (a, b) REFERENCES pairs ON UPDATE RESTRICT);
INSERT INTO strict_users VALUES (0, 'x');
= INSERT 0 1
UPDATE pairs SET a = a - 1;
> ERROR 23503
-- A foreign key check does not block an update of other columns of the parent.
@first
BEGIN;
INSERT INTO plain VALUES (10, 3);
= INSERT 0 1
@second
SET lock_timeout = 20;
UPDATE parents SET balance = 1 WHERE id = 3;
= UPDATE 1
UPDATE parents SET id = 33 WHERE id = 3;
> ERROR 55P03
DELETE FROM parents WHERE id = 3;
> ERROR 55P03
