CREATE TABLE accounts (id int, note text);
CREATE VIEW documents AS SELECT to_jsonb(account) AS document FROM accounts account;
ALTER TABLE accounts DROP COLUMN note CASCADE;
SELECT count(*) FROM documents;
-- expected: SELECT 1 [('0',)]
