-- planner/join_planner.cc, OrderGreedily: a lateral input with side effects is ordered only by its cost (200 rows for any
-- function), so it follows the VALUES list and runs once for each of its rows. Each payment gets two one-sided entries.
-- PostgreSQL's count also depends on its plan. For this shape it was 5 under six combinations of its enable_* settings.
CREATE TABLE payments (id int PRIMARY KEY, source_id int, target_id int, amount int);
CREATE TABLE entries (id serial PRIMARY KEY, payment_id int);
CREATE TABLE postings (entry_id int, account_id int, amount int);
CREATE FUNCTION create_entry(payment int) RETURNS int LANGUAGE sql AS $$ INSERT INTO entries (payment_id) VALUES (payment) RETURNING id $$;
INSERT INTO payments SELECT n, n, n + 1, 10 FROM generate_series(1, 5) n;
INSERT INTO postings SELECT entry_id, leg.* FROM payments p CROSS JOIN LATERAL create_entry(p.id) entry_id CROSS JOIN LATERAL (VALUES (p.source_id, -p.amount), (p.target_id, p.amount)) leg;
SELECT count(*) FROM entries;
-- expected: SELECT 1 [('5',)]
-- actual: SELECT 1 [('10',)]
SELECT count(*) FROM (SELECT entry_id FROM postings GROUP BY entry_id HAVING sum(amount) <> 0) unbalanced;
-- expected: SELECT 1 [('0',)]
-- actual: SELECT 1 [('10',)]
