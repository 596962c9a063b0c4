CREATE TYPE contact AS (email text COLLATE "C");
CREATE TABLE holders (id int PRIMARY KEY, contact contact);
CREATE UNIQUE INDEX ON holders (lower((contact).email));
INSERT INTO holders VALUES (1, ROW('a@example.com'));
INSERT INTO holders VALUES (2, ROW('A@example.com')) ON CONFLICT (lower((contact).email)) DO NOTHING;
-- expected: INSERT 0 0
