CREATE TABLE postings (id int PRIMARY KEY, account text, day int, amount numeric);
INSERT INTO postings VALUES (1, 'a', 1, 10), (2, 'b', 1, 5), (3, 'a', 2, -3.5), (4, 'a', 2, NULL), (5, NULL, 1, 1), (6, 'a', 3, 2);
= INSERT 0 6
SELECT id, sum(amount) OVER (PARTITION BY account ORDER BY id) AS balance FROM postings ORDER BY id;
> 1|10
> 2|5
> 3|6.5
> 4|6.5
> 5|1
> 6|8.5
SELECT id, row_number() OVER (ORDER BY id DESC), rank() OVER w, dense_rank() OVER w, count(*) OVER w, count(*) OVER () FROM postings WINDOW w AS (PARTITION BY account ORDER BY day) ORDER BY id;
> 1|6|1|1|1|6
> 2|5|1|1|1|6
> 3|4|2|2|3|6
> 4|3|2|2|3|6
> 5|2|1|1|1|6
> 6|1|4|3|4|6
SELECT id, string_agg(account, '') FILTER (WHERE day < 3) OVER (ORDER BY id ROWS UNBOUNDED PRECEDING), max(amount) OVER (ORDER BY day ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) FROM postings ORDER BY id;
> 1|a|10
> 2|ab|10
> 3|aba|10
> 4|abaa|10
> 5|abaa|10
> 6|abaa|10
SELECT day, sum(sum(amount)) OVER (ORDER BY day) FROM postings GROUP BY day ORDER BY rank() OVER (ORDER BY day DESC);
> 3|14.5
> 2|12.5
> 1|16
SELECT id FROM (SELECT id, account, row_number() OVER (PARTITION BY account ORDER BY id DESC) AS position FROM postings) t WHERE position = 1 AND id < 6 ORDER BY id;
> 2
> 5
SELECT count(*) OVER () FROM postings ORDER BY id LIMIT 1;
> 6
SELECT row_number() OVER () FROM postings WHERE false;
= SELECT 0
SELECT id, (SELECT sum(q.id) OVER () FROM postings q WHERE q.day = p.day LIMIT 1) FROM postings p ORDER BY id;
> 1|8
> 2|8
> 3|7
> 4|7
> 5|8
> 6|6
-- Errors.
SELECT id FROM postings WHERE row_number() OVER () = 1;
> ERROR 42P20
SELECT sum(rank() OVER ()) OVER () FROM postings;
> ERROR 42P20
SELECT rank() OVER () FROM postings GROUP BY 1;
> ERROR 42P20
SELECT rank() OVER (ORDER BY id) FROM postings GROUP BY day;
> ERROR 42803
SELECT rank() OVER missing FROM postings;
> ERROR 42704
SELECT rank() OVER () FROM postings FOR UPDATE;
> ERROR 0A000
