-- session/session_routine_host.cc RestartTransaction ends the scope of the CALL or DO but leaves has_begun_ set.
-- session/active_statement.cc BeginDetached then takes a snapshot in that scope. The first COMMIT has taken effect.
CREATE TABLE payouts (id int PRIMARY KEY);
DO $$BEGIN INSERT INTO payouts VALUES (1); COMMIT; EXECUTE 'DECLARE open_payouts CURSOR WITH HOLD FOR SELECT id FROM payouts'; END$$;
-- expected: DO
-- actual: ERROR XX000
