-- analyzer/properties.cc CanStoreForAllOuterRows ignores Source::rows.
SELECT set_config('app.id', id::text, false), (SELECT setting FROM (VALUES (0, current_setting('app.id')), (1, current_setting('app.id'))) v (parity, setting) WHERE parity = id % 2) FROM generate_series(1, 4) id;
-- expected: SELECT 4 [('1', '1'), ('2', '2'), ('3', '3'), ('4', '4')]
