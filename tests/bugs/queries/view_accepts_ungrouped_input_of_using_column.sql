-- RetryWithVersion2Grouping gave every new view the rules of a restored one.
CREATE TABLE accounts (code varchar(5));
CREATE TABLE payments (code text, amount int);
CREATE VIEW totals AS SELECT a.code, sum(amount) FROM accounts a JOIN payments USING (code) GROUP BY ROLLUP (code);
-- expected: ERROR 42803
