# A third role's table replaced a trigger's temporary table

## Found by

An independent model tester (sqlcheck2).

## Symptom

Two ordinary roles made one of them a superuser: `sqlcheck2/third_role_table_shadows_owner_temporary_table`.

## Cause

`IsNameAmbiguous` skipped every temporary schema, although the caller can put `pg_temp` last in the path.

## Fix

A relation or type in the session's temporary schema makes its name ambiguous, whoever owns it.

## Failed attempts

None.

## Cost

An owner's function must qualify a third role's object while the session has a temporary one of that name. Speed: not measured.

## Tests

The reproduction.
