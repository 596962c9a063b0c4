CREATE TABLE owners (id int PRIMARY KEY, name text, region int);
CREATE TABLE wallets (id bigint PRIMARY KEY, owner_id int, region bigint, balance int);
CREATE TABLE regions (region int, label text);
INSERT INTO owners VALUES (1, 'ann', 10), (2, 'bob', 20), (3, 'cat', NULL), (4, 'dan', 10);
= INSERT 0 4
INSERT INTO wallets VALUES (100, 1, 10, 5), (101, 1, 20, 7), (102, 2, 20, 0), (103, NULL, NULL, 9), (104, 9, 30, 1);
= INSERT 0 5
INSERT INTO regions VALUES (10, 'north'), (20, 'south'), (20, 'coast'), (NULL, 'nowhere');
= INSERT 0 4
SELECT o.name, w.id FROM owners o JOIN wallets w ON w.owner_id = o.id ORDER BY w.id;
> ann|100
> ann|101
> bob|102
SELECT o.name, w.id FROM owners o, wallets w WHERE w.owner_id = o.id AND w.id = 101;
> ann|101
SELECT o.name, w.id FROM owners o, wallets w WHERE w.owner_id = o.id AND o.id = 1 ORDER BY 2;
> ann|100
> ann|101
SELECT o.name, w.id FROM owners o LEFT JOIN wallets w ON w.owner_id = o.id AND w.balance > 0 ORDER BY 1, 2;
> ann|100
> ann|101
> bob|NULL
> cat|NULL
> dan|NULL
SELECT o.name, w.id FROM owners o LEFT JOIN wallets w ON w.owner_id = o.id AND o.id = 2 ORDER BY 1, 2;
> ann|NULL
> bob|102
> cat|NULL
> dan|NULL
SELECT o.name FROM owners o LEFT JOIN wallets w ON w.owner_id = o.id WHERE w.id IS NULL ORDER BY 1;
> cat
> dan
SELECT o.name, w.id FROM owners o RIGHT JOIN wallets w ON w.owner_id = o.id ORDER BY 2;
> ann|100
> ann|101
> bob|102
> NULL|103
> NULL|104
SELECT o.id, count(*) FROM owners o CROSS JOIN wallets w WHERE w.balance > o.id * 2 GROUP BY 1 ORDER BY 1;
> 1|3
> 2|3
> 3|2
> 4|1
SELECT * FROM owners JOIN regions USING (region) ORDER BY id, label;
> 10|1|ann|north
> 20|2|bob|coast
> 20|2|bob|south
> 10|4|dan|north
SELECT * FROM owners NATURAL LEFT JOIN regions ORDER BY id, label;
> 10|1|ann|north
> 20|2|bob|coast
> 20|2|bob|south
> NULL|3|cat|NULL
> 10|4|dan|north
SELECT region, pg_typeof(region), o.id, w.id FROM owners o LEFT JOIN wallets w USING (region) ORDER BY 3, 4;
> 10|bigint|1|100
> 20|bigint|2|101
> 20|bigint|2|102
> NULL|bigint|3|NULL
> 10|bigint|4|100
SELECT region, label, name FROM owners RIGHT JOIN regions USING (region) ORDER BY 2, 3;
> 20|coast|bob
> 10|north|ann
> 10|north|dan
> NULL|nowhere|NULL
> 20|south|bob
SELECT o.name, w.id, r.label FROM owners o JOIN wallets w ON w.owner_id = o.id JOIN regions r ON r.region = w.region ORDER BY 2, 3;
> ann|100|north
> ann|101|coast
> ann|101|south
> bob|102|coast
> bob|102|south
SELECT o.name, w.id, r.label FROM owners o LEFT JOIN (wallets w JOIN regions r ON r.region = w.region AND r.label <> 'coast') ON w.owner_id = o.id ORDER BY 1, 2;
> ann|100|north
> ann|101|south
> bob|102|south
> cat|NULL|NULL
> dan|NULL|NULL
SELECT o.name, w.id, r.label FROM owners o LEFT JOIN wallets w ON w.owner_id = o.id LEFT JOIN regions r ON r.region = coalesce(w.region, 10) ORDER BY 1, 2, 3;
> ann|100|north
> ann|101|coast
> ann|101|south
> bob|102|coast
> bob|102|south
> cat|NULL|north
> dan|NULL|north
SELECT o.name, t.marker FROM owners o LEFT JOIN (SELECT owner_id, 'yes' AS marker FROM wallets) t ON t.owner_id = o.id ORDER BY 1;
> ann|yes
> ann|yes
> bob|yes
> cat|NULL
> dan|NULL
SELECT j.name, j.label FROM (owners JOIN regions USING (region)) j WHERE j.id = 1;
> ann|north
SELECT a.id, b.id FROM owners a JOIN owners b ON a.region = b.region AND a.id < b.id;
> 1|4
SELECT o.id, t.balance FROM owners o LEFT JOIN LATERAL (SELECT balance FROM wallets WHERE owner_id = o.id ORDER BY balance DESC LIMIT 1) t ON true ORDER BY 1;
> 1|7
> 2|0
> 3|NULL
> 4|NULL
SELECT o.id, n FROM owners o, generate_series(3, o.id) n ORDER BY 1, 2;
> 3|3
> 4|3
> 4|4
SELECT w.balance, v.tag FROM (VALUES (101, 'a'), (555, 'b'), (100, 'c')) v(id, tag) JOIN wallets w ON w.id = v.id ORDER BY 2;
> 7|a
> 5|c
SELECT o.id, w.id FROM owners o JOIN wallets w ON w.owner_id = o.id ORDER BY o.id DESC, w.id DESC LIMIT 2;
> 2|102
> 1|101
-- Errors.
SELECT 1 FROM owners o, (SELECT o.id) t;
> ERROR 42P01
SELECT 1 FROM owners o, wallets w JOIN regions r ON r.region = o.region;
> ERROR 42P01
SELECT 1 FROM owners JOIN wallets USING (name);
> ERROR 42703
SELECT region FROM owners JOIN wallets ON true;
> ERROR 42702
SELECT 1 FROM owners o(a, b, c, d);
> ERROR 42P10
SELECT 1 FROM owners o LEFT JOIN wallets w ON true FOR UPDATE;
> ERROR 0A000
