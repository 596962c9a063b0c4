CREATE TYPE person AS (name text COLLATE "C");
CREATE TABLE persons (person person);
CREATE UNIQUE INDEX ON persons (lower((person).name));
INSERT INTO persons VALUES (ROW('Émile')), (ROW('émile'));
-- expected: INSERT 0 2
