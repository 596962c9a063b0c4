-- AnalyzeNullIf gives the stored expression another type than the same text in ON CONFLICT.
CREATE TABLE invoices (id int, due_date date);
CREATE UNIQUE INDEX ON invoices (nullif(due_date, timestamp '1970-01-01'));
CREATE UNIQUE INDEX ON invoices (id) WHERE nullif(due_date, timestamp '1970-01-01') IS NOT NULL;
INSERT INTO invoices VALUES (1, '2020-02-01') ON CONFLICT (nullif(due_date, timestamp '1970-01-01')) DO NOTHING;
-- expected: INSERT 0 1
INSERT INTO invoices VALUES (1, '2020-02-02') ON CONFLICT (id) WHERE nullif(due_date, timestamp '1970-01-01') IS NOT NULL DO NOTHING;
-- expected: INSERT 0 0
