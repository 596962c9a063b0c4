-- flags: open
DO $$ DECLARE types regtype[]; BEGIN EXECUTE 'SELECT coalesce(NULL, ''23 25''::oidvector::regtype[])' INTO types; ASSERT types[1] = 'text'::regtype; END $$;
