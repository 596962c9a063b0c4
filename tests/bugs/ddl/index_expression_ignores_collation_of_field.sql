CREATE TYPE person AS (name text COLLATE "C");
CREATE TABLE persons (person person);
CREATE UNIQUE INDEX ON persons (lower((person).name));
INSERT INTO persons VALUES (ROW('Émile')), (ROW('émile'));
-- expected: INSERT 0 2
CREATE TABLE logins (person person, login text GENERATED ALWAYS AS (lower((person).name)) STORED CHECK (login = lower((person).name)));
CREATE VIEW folded_names AS SELECT lower((person).name) FROM logins;
INSERT INTO logins VALUES (ROW('ÉA'));
SELECT * FROM folded_names, (SELECT login FROM logins) stored;
-- expected: SELECT 1 [('Éa', 'Éa')]
