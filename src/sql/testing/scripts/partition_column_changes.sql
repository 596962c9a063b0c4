-- Several column changes in one statement reach a partition that differs from its partitioned table.
CREATE TABLE fees (day int, rate int DEFAULT 1, code int NOT NULL) PARTITION BY LIST (day);
CREATE TABLE fees_1 (day int, rate int NOT NULL DEFAULT 7, code int NOT NULL);
ALTER TABLE fees ATTACH PARTITION fees_1 FOR VALUES IN (1);
ALTER TABLE fees ALTER rate SET DEFAULT 1, ALTER code DROP NOT NULL, ALTER code SET NOT NULL, ADD note text, ALTER note SET DEFAULT 'new';
INSERT INTO fees_1 (day, code) VALUES (1, 1) RETURNING rate, note;
> 1|new
