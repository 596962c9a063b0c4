-- A routine reads a converted oidvector with the lower bound 1 instead of 0. It must get PostgreSQL's element or 0A000.
CREATE PROCEDURE check_subscript(query text) LANGUAGE plpgsql AS $$ DECLARE types regtype[]; BEGIN EXECUTE query INTO types; ASSERT types[1] = 'text'::regtype; EXCEPTION WHEN feature_not_supported THEN NULL; END $$;
CALL check_subscript($$SELECT coalesce(NULL, '23 25'::oidvector::regtype[])$$);
PREPARE list_types AS SELECT coalesce(NULL, '23 25'::oidvector::regtype[]);
CALL check_subscript('EXECUTE list_types');
BEGIN;
DECLARE type_lists CURSOR FOR SELECT coalesce(NULL, '23 25'::oidvector::regtype[]);
CALL check_subscript('FETCH type_lists');
CLOSE type_lists;
DECLARE type_lists CURSOR FOR SELECT coalesce(NULL, '23 25'::oidvector::regtype[]);
DO $$ DECLARE types regtype[]; lists refcursor := 'type_lists'; BEGIN FETCH lists INTO types; ASSERT types[1] = 'text'::regtype; EXCEPTION WHEN feature_not_supported THEN NULL; END $$;
DO $$ DECLARE types regtype[]; lists refcursor; BEGIN OPEN lists FOR EXECUTE 'SELECT coalesce(NULL, ''23 25''::oidvector::regtype[])'; FETCH lists INTO types; ASSERT types[1] = 'text'::regtype; EXCEPTION WHEN feature_not_supported THEN NULL; END $$;
