-- A whole row has the current columns of its table, and a star those at the creation of the view.
CREATE TABLE accounts (id int, note text, balance int); INSERT INTO accounts VALUES (1, 'x', 5);
CREATE VIEW documents AS SELECT id, row_to_json(account)::text FROM accounts account;
CREATE POLICY hidden ON accounts AS RESTRICTIVE USING (EXISTS (SELECT FROM accounts other WHERE other::text = ''));
ALTER TABLE accounts DROP note CASCADE;
SELECT count(*) FROM pg_policy;
> 1
ALTER TABLE accounts ADD note int DEFAULT 7;
ALTER TABLE accounts RENAME balance TO amount;
TABLE documents;
> 1|{"id":1,"amount":5,"note":7}
ALTER TABLE accounts DROP id;
> ERROR 2BP01
CREATE VIEW fields AS SELECT (account).*, 9 AS last FROM accounts account;
ALTER TABLE accounts ADD code int DEFAULT 8;
TABLE fields;
> 1|5|7|9
-- Both occurrences of a grouped subquery keep their table.
CREATE VIEW totals AS SELECT (SELECT max(id) FROM accounts), count(*) GROUP BY (SELECT max(id) FROM accounts);
ALTER TABLE accounts RENAME TO old_accounts;
TABLE totals;
> 1|1
