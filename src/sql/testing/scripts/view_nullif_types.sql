-- NULLIF has the type of its first operand in a view too, and the view's text keeps that type.
SET TimeZone = 'America/New_York';
CREATE TABLE invoices (due_date date, sent_at timestamp(2), paid_at timestamptz);
INSERT INTO invoices VALUES ('500000-01-01', '2020-03-08 02:30', '2020-01-01');
CREATE VIEW deadlines AS SELECT nullif(due_date, sent_at) + 1 AS next_date, nullif(sent_at, paid_at) FROM invoices;
DO $$ BEGIN EXECUTE 'CREATE OR REPLACE VIEW deadlines AS ' || pg_get_viewdef('deadlines'); END $$;
SELECT next_date, "nullif" FROM deadlines;
> 500000-01-02|2020-03-08 02:30:00
CREATE MATERIALIZED VIEW due_dates AS SELECT nullif(due_date, sent_at) AS due_date FROM invoices GROUP BY nullif(due_date, sent_at);
REFRESH MATERIALIZED VIEW due_dates;
SELECT due_date FROM due_dates WHERE due_date > '2020-01-01';
> 500000-01-01
