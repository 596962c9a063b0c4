CREATE TABLE postings (id int PRIMARY KEY, account int, currency text, amount numeric(10,2), memo json);
INSERT INTO postings VALUES (1, 1, 'EUR', 10, '{}'), (2, 1, 'USD', -4.5, '[]'), (3, 2, 'EUR', 10, NULL), (4, NULL, 'EUR', NULL, NULL), (5, 1, 'EUR', 10, NULL), (6, NULL, NULL, 1, NULL);
= INSERT 0 6
SELECT count(*), count(amount), sum(amount), min(currency), max(id), avg(id) FROM postings;
> 6|5|26.50|EUR|6|3.5000000000000000
SELECT count(*), sum(amount), array_agg(id) FROM postings WHERE id < 0;
> 0|NULL|NULL
SELECT account, count(*) FROM postings WHERE id < 0 GROUP BY account;
= SELECT 0
SELECT account, currency, sum(amount) FROM postings GROUP BY account, currency ORDER BY 1, 2;
> 1|EUR|20.00
> 1|USD|-4.50
> 2|EUR|10.00
> NULL|EUR|NULL
> NULL|NULL|1.00
SELECT account, sum(amount) FROM postings GROUP BY 1 HAVING count(*) > 1 AND sum(amount) > 0 ORDER BY sum(amount) DESC;
> 1|15.50
> NULL|1.00
SELECT id % 2 AS parity, (id % 2) * 10 + count(*) FROM postings GROUP BY parity ORDER BY id % 2;
> 0|3
> 1|13
SELECT lower(currency), count(*) FROM postings GROUP BY lower(currency) ORDER BY 1;
> eur|4
> usd|1
> NULL|1
SELECT count(DISTINCT amount), sum(DISTINCT amount), count(*) FILTER (WHERE currency = 'EUR') FROM postings;
> 3|6.50|4
SELECT account, count(DISTINCT currency), string_agg(currency, ',' ORDER BY id DESC), array_agg(DISTINCT amount ORDER BY amount DESC) FROM postings GROUP BY account ORDER BY 1;
> 1|2|EUR,USD,EUR|{10.00,-4.50}
> 2|1|EUR|{10.00}
> NULL|1|EUR|{NULL,1.00}
SELECT id, memo, count(*) FROM postings WHERE id < 3 GROUP BY id ORDER BY id;
> 1|{}|1
> 2|[]|1
SELECT account, (SELECT max(id) FROM postings q WHERE q.account = p.account) FROM postings p GROUP BY account ORDER BY 1;
> 1|5
> 2|3
> NULL|NULL
SELECT 1 FROM postings HAVING count(*) > 100;
= SELECT 0
SELECT 1 HAVING true;
> 1
SELECT count(*);
> 1
SELECT DISTINCT count(*) FROM postings GROUP BY currency ORDER BY 1;
> 1
> 4
SELECT * FROM (SELECT account, sum(amount) AS total FROM postings GROUP BY account) t WHERE account = 1 AND total > 0;
> 1|15.50
SELECT * FROM (SELECT count(*) AS total, 1 AS one FROM postings) t WHERE one = 2;
= SELECT 0
SELECT max(total) FROM (SELECT sum(amount) AS total FROM postings GROUP BY currency) t;
> 30.00
-- Errors.
SELECT currency FROM postings GROUP BY account;
> ERROR 42803
SELECT id, count(*) FROM postings;
> ERROR 42803
SELECT account FROM postings GROUP BY account HAVING id > 1;
> ERROR 42803
SELECT (SELECT p.id) FROM postings p GROUP BY account;
> ERROR 42803
SELECT id FROM postings WHERE count(*) > 1;
> ERROR 42803
SELECT sum(count(*)) FROM postings;
> ERROR 42803
SELECT count(*) FROM postings GROUP BY 1;
> ERROR 42803
SELECT count(*) FROM postings GROUP BY memo;
> ERROR 42883
SELECT upper(DISTINCT currency) FROM postings;
> ERROR 42809
SELECT array_agg(DISTINCT id ORDER BY amount) FROM postings;
> ERROR 42P10
SELECT count(*) FROM postings FOR UPDATE;
> ERROR 0A000
