-- ON CONFLICT and MERGE keep a generated column whose inputs they do not assign. PostgreSQL 15 computes it again.
CREATE TABLE shares (id int PRIMARY KEY, total numeric, note text, part numeric(9, 0) GENERATED ALWAYS AS (total / 3) STORED UNIQUE);
INSERT INTO shares VALUES (1, 10);
ALTER TABLE shares ALTER part TYPE numeric(9, 2);
INSERT INTO shares VALUES (1, 20) ON CONFLICT (id) DO UPDATE SET note = excluded.part RETURNING note, part;
> 6.67|3.00
MERGE INTO shares USING (SELECT) source ON true WHEN MATCHED THEN UPDATE SET id = 2;
SELECT id, part FROM shares WHERE part = 3;
> 2|3.00
