-- A set-returning function uses the collation of its own arguments.

CREATE TABLE payments (note text, code text COLLATE "C");
INSERT INTO payments VALUES ('MÜLLER', 'A');
SELECT regexp_split_to_table(note, '\W') FROM payments WHERE code LIKE 'A%';
> MÜLLER
SELECT regexp_split_to_table(note COLLATE "C", '\W') FROM payments;
> M
> LLER
