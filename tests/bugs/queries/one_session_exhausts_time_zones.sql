DO $$ BEGIN FOR i IN 1..1100 LOOP PERFORM set_config('TimeZone', format('<A%s>5<B%s>,M3.2.0,M11.1.0', 1000 + i, 1000 + i), true); END LOOP; EXCEPTION WHEN program_limit_exceeded THEN NULL; END $$;
/* session 2 */ SET TimeZone = 'CET-1CEST,M3.5.0,M10.5.0/3';
