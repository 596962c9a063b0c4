-- Select lists, conditional expressions, three-valued logic, ordering and limits.
CREATE TABLE items (id int PRIMARY KEY, kind varchar(8), amount numeric(8,2), note text);
INSERT INTO items VALUES (1, 'debit', 10.5, 'a'), (2, 'credit', 3, NULL), (3, NULL, NULL, 'c'), (4, 'debit', -2.25, 'a'), (5, 'fee', 0, 'e');
= INSERT 0 5
SELECT * FROM items ORDER BY id;
> 1|debit|10.50|a
> 2|credit|3.00|NULL
> 3|NULL|NULL|c
> 4|debit|-2.25|a
> 5|fee|0.00|e
SELECT 1 + 2 * 3, 'a' || 'b', NULL, -2147483648, 2147483648, 1.50;
> 7|ab|NULL|-2147483648|2147483648|1.50
SELECT;
>
SELECT i.*, i.id * 2 FROM items i WHERE id = 2;
> 2|credit|3.00|NULL|4
SELECT id FROM items WHERE kind = 'debit' OR amount IS NULL ORDER BY 1 DESC;
> 4
> 3
> 1
SELECT id FROM items WHERE NOT (kind = 'debit') ORDER BY id;
> 2
> 5
SELECT id, kind IS DISTINCT FROM 'debit', (amount > 0) IS NOT TRUE, (amount > 0) IS FALSE, (amount > 0) IS UNKNOWN FROM items ORDER BY id;
> 1|f|f|f|f
> 2|t|f|f|f
> 3|t|t|f|t
> 4|f|t|t|f
> 5|t|t|t|f
SELECT id, CASE kind WHEN 'debit' THEN -amount WHEN 'credit' THEN amount END, CASE WHEN amount > 5 THEN 'large' ELSE kind END FROM items ORDER BY id;
> 1|-10.50|large
> 2|3.00|credit
> 3|NULL|NULL
> 4|2.25|debit
> 5|NULL|fee
SELECT CASE (SELECT max(id) FROM items) WHEN 4 THEN 'x' WHEN 5 THEN CASE id + id + id WHEN 3 THEN 'inner' END END FROM items WHERE id = 1;
> inner
SELECT id, coalesce(note, kind, 'none'), nullif(amount, 0), greatest(id, amount, 2), least(id, amount) FROM items ORDER BY id;
> 1|a|10.50|10.50|1
> 2|credit|3.00|3.00|2
> 3|c|NULL|3|3
> 4|a|-2.25|4|-2.25
> 5|e|NULL|5|0.00
SELECT id FROM items WHERE amount BETWEEN 0 AND 3 ORDER BY id;
> 2
> 5
SELECT id FROM items WHERE id NOT BETWEEN SYMMETRIC 4 AND 2 ORDER BY id;
> 1
> 5
SELECT id, id IN (1, 3), id NOT IN (1, NULL), id IN (amount, 2), kind IN ('fee', 'debit') FROM items ORDER BY id;
> 1|t|f|f|t
> 2|f|NULL|t|f
> 3|t|NULL|NULL|NULL
> 4|f|NULL|f|t
> 5|f|NULL|f|t
SELECT id, id = ANY ('{1,2}'), id <> ALL (ARRAY[1, NULL]), id > ALL ('{}'::int[]), kind LIKE ANY (ARRAY['d%', 'f%']) FROM items ORDER BY id;
> 1|t|f|t|t
> 2|t|NULL|t|f
> 3|f|NULL|t|NULL
> 4|f|NULL|t|t
> 5|f|NULL|t|t
SELECT id FROM items WHERE amount * 4 IN (42, 12, 100, 101, 102, 103, 104, 105, 106, 107, 108, 109, 110, 111, 112, 113, 114, 115, 116, 117, 118, 119, 120) ORDER BY id;
> 1
> 2
SELECT id FROM items WHERE (kind, id) > ('debit', 1) ORDER BY id;
> 4
> 5
SELECT id FROM items WHERE (kind, note) IN (('debit', 'a'), ('fee', 'x')) ORDER BY id;
> 1
> 4
SELECT (1, NULL) < (1, 2), (1, NULL) < (2, 2), (1, 2) <= (1, 2), (1, NULL) = (2, 2), (1, NULL) IS NULL, (1, NULL) IS NOT NULL;
> NULL|t|t|f|f|f
SELECT (ARRAY[10, 20])[2], (ARRAY[10, 20])[3], ARRAY[1, 2.5], ARRAY[]::text[], ROW(1, 'a b');
> 20|NULL|{1,2.5}|{}|(1,"a b")
SELECT id FROM items ORDER BY kind, amount DESC;
> 2
> 1
> 4
> 5
> 3
SELECT id FROM items ORDER BY kind DESC NULLS LAST, id;
> 5
> 1
> 4
> 2
> 3
SELECT id AS amount FROM items ORDER BY amount DESC LIMIT 2;
> 5
> 4
SELECT id FROM items ORDER BY amount + 1 NULLS FIRST LIMIT 2 OFFSET 1;
> 4
> 5
SELECT id FROM items ORDER BY id LIMIT NULL OFFSET 4;
> 5
SELECT id FROM items ORDER BY id FETCH FIRST 1 ROW ONLY;
> 1
SELECT id FROM items LIMIT 0;
= SELECT 0
SELECT DISTINCT kind, note FROM items ORDER BY 1, 2;
> credit|NULL
> debit|a
> fee|e
> NULL|c
SELECT DISTINCT ON (kind) kind, id FROM items ORDER BY kind, amount;
> credit|2
> debit|4
> fee|5
> NULL|3
VALUES (1, 'a'), (2.5, NULL) ORDER BY 1 DESC;
> 2.5|NULL
> 1|a
SELECT id, generate_series(1, id), unnest(ARRAY['x']) FROM items WHERE id < 3 ORDER BY 1, 2;
> 1|1|x
> 2|1|x
> 2|2|NULL
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) WITH ORDINALITY AS t(number, letter, position);
> 1|a|1
> 2|NULL|2
SELECT n FROM generate_series(1, 7, 3) n;
> 1
> 4
> 7
SELECT * FROM upper('a') AS t(value);
> A
SELECT date('2024-02-29 10:00'::timestamp), int8('12');
> 2024-02-29|12
-- A branch that a constant excludes is not evaluated.
SELECT CASE WHEN false THEN 1 / 0 ELSE 1 END, coalesce(1, 1 / 0);
> 1|1
SELECT id FROM items WHERE CASE WHEN amount = 0 THEN false ELSE 1 / amount > 0.2 END;
> 2
SELECT 1 / 0 FROM items;
> ERROR 22012
-- Errors.
SELECT missing FROM items;
> ERROR 42703
SELECT other.id FROM items;
> ERROR 42P01
SELECT items.id FROM items i;
> ERROR 42P01
SELECT * FROM missing;
> ERROR 42P01
SELECT *;
> ERROR 42601
SELECT id FROM items, items;
> ERROR 42712
SELECT id FROM items a, items b;
> ERROR 42702
SELECT id FROM items WHERE id;
> ERROR 42804
SELECT id FROM items WHERE id = 'x';
> ERROR 22P02
SELECT id FROM items WHERE id = note;
> ERROR 42883
SELECT CASE WHEN true THEN 1 ELSE note END FROM items;
> ERROR 42804
SELECT id FROM items ORDER BY 2;
> ERROR 42P10
SELECT id AS a, kind AS a FROM items ORDER BY a;
> ERROR 42702
SELECT DISTINCT kind FROM items ORDER BY id;
> ERROR 42P10
SELECT DISTINCT ON (kind) id FROM items ORDER BY id;
> ERROR 42P10
SELECT id FROM items LIMIT -1;
> ERROR 2201W
SELECT id FROM items OFFSET -1;
> ERROR 2201X
SELECT id FROM items LIMIT id;
> ERROR 42P10
SELECT '{}'::json ORDER BY 1;
> ERROR 42883
SELECT true::date;
> ERROR 42846
SELECT ARRAY[];
> ERROR 42P18
SELECT id FROM items WHERE generate_series(1, 2) = 1;
> ERROR 0A000
VALUES (1), (1, 2);
> ERROR 42601
