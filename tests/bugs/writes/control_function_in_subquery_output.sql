CREATE TABLE payments (id int PRIMARY KEY, source_id int, target_id int, amount int);
CREATE TABLE entries (id serial PRIMARY KEY, payment_id int);
CREATE TABLE postings (entry_id int, account_id int, amount int);
CREATE FUNCTION add_entry(payment int) RETURNS int LANGUAGE sql AS $$ INSERT INTO entries (payment_id) VALUES (payment) RETURNING id $$;
INSERT INTO payments SELECT n, n, n + 1, 10 FROM generate_series(1, 5) n;
INSERT INTO postings SELECT entry_id, leg.* FROM (SELECT *, add_entry(id) entry_id FROM payments) p CROSS JOIN LATERAL (VALUES (p.source_id, -p.amount), (p.target_id, p.amount)) leg;
SELECT count(*) FROM entries;
-- expected: SELECT 1 [('5',)]
