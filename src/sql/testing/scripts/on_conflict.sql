CREATE TABLE balances (id int PRIMARY KEY, amount int CHECK (amount >= 0), request text CONSTRAINT one_request UNIQUE, slot int, is_open bool);
CREATE UNIQUE INDEX open_slots ON balances (slot) WHERE is_open;
INSERT INTO balances VALUES (1, 10, 'a', 1, true), (2, 20, 'b', 1, false);
= INSERT 0 2
INSERT INTO balances VALUES (1, 5) ON CONFLICT DO NOTHING;
= INSERT 0 0
INSERT INTO balances VALUES (3, 5, 'a'), (4, 5, 'd'), (4, 6, 'e'), (5, 5, 'd') ON CONFLICT DO NOTHING RETURNING id;
> 4
= INSERT 0 1
INSERT INTO balances VALUES (3, 5, 'a') ON CONFLICT (id) DO NOTHING;
> ERROR 23505
INSERT INTO balances VALUES (1, -1) ON CONFLICT DO NOTHING;
> ERROR 23514
INSERT INTO balances VALUES (1, 5), (6, 6) ON CONFLICT (id) DO UPDATE SET amount = balances.amount + excluded.amount RETURNING id, amount, request;
> 1|15|a
> 6|6|NULL
= INSERT 0 2
INSERT INTO balances AS b VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET amount = 0 WHERE b.amount < excluded.amount RETURNING id;
= INSERT 0 0
INSERT INTO balances VALUES (9, 1, 'b') ON CONFLICT (request) DO UPDATE SET amount = 21 RETURNING id, amount;
> 2|21
= INSERT 0 1
INSERT INTO balances VALUES (9, 1, 'b') ON CONFLICT ON CONSTRAINT one_request DO UPDATE SET id = excluded.id RETURNING id, amount;
> 9|21
= INSERT 0 1
INSERT INTO balances VALUES (10, 1, NULL), (11, 1, NULL) ON CONFLICT (request) DO NOTHING;
= INSERT 0 2
INSERT INTO balances VALUES (12, 1, 'x', 1, true), (13, 1, 'y', 1, false) ON CONFLICT (slot) WHERE is_open DO UPDATE SET amount = 99 RETURNING id, amount;
> 1|99
> 13|1
= INSERT 0 2
SELECT * FROM balances ORDER BY id;
> 1|99|a|1|t
> 4|5|d|NULL|NULL
> 6|6|NULL|NULL|NULL
> 9|21|b|1|f
> 10|1|NULL|NULL|NULL
> 11|1|NULL|NULL|NULL
> 13|1|y|1|f
-- Errors.
INSERT INTO balances VALUES (1, 1), (1, 2) ON CONFLICT (id) DO UPDATE SET amount = 1;
> ERROR 21000
INSERT INTO balances VALUES (20, 1, 'z'), (21, 2, 'z') ON CONFLICT (request) DO UPDATE SET amount = 1;
> ERROR 21000
INSERT INTO balances VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET amount = -1;
> ERROR 23514
INSERT INTO balances VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET request = 'b';
> ERROR 23505
INSERT INTO balances VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET amount = amount + 1;
> ERROR 42702
INSERT INTO balances VALUES (1, 1) ON CONFLICT DO UPDATE SET amount = 1;
> ERROR 42601
INSERT INTO balances VALUES (1, 1) ON CONFLICT (amount) DO NOTHING;
> ERROR 42P10
INSERT INTO balances VALUES (1, 1) ON CONFLICT (slot) DO NOTHING;
> ERROR 42P10
INSERT INTO balances VALUES (1, 1) ON CONFLICT ON CONSTRAINT missing DO NOTHING;
> ERROR 42704
INSERT INTO balances VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET amount = 1 RETURNING excluded.id;
> ERROR 42P01
