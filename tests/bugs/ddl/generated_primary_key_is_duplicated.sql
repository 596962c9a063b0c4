-- Same cause. The row keeps its old storage key.
CREATE FUNCTION normalize_email(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
CREATE TABLE users (email text, login_count int, key text GENERATED ALWAYS AS (normalize_email(email)) STORED PRIMARY KEY);
INSERT INTO users VALUES ('A ', 0);
CREATE OR REPLACE FUNCTION normalize_email(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(trim($1))';
UPDATE users SET login_count = 1;
INSERT INTO users VALUES ('a', 0);
SELECT key, login_count FROM users;
-- expected: SELECT 2 [('a ', '1'), ('a', '0')]
-- actual: SELECT 2 [('a', '0'), ('a', '1')]
DROP FUNCTION normalize_email CASCADE;
