CREATE TABLE positions (id int PRIMARY KEY, rank int UNIQUE DEFERRABLE INITIALLY DEFERRED);
INSERT INTO positions VALUES (1, 1), (2, 2);
BEGIN; UPDATE positions SET rank = 2 WHERE id = 1; UPDATE positions SET rank = 1 WHERE id = 2;
ALTER TABLE positions ADD note text;
-- expected: ERROR 55006
ROLLBACK;
