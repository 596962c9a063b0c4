"""A built-in function or operator of PostgreSQL either resolves or fails with 0A000."""

import psycopg

# Omits the functions whose arguments or results cannot be written in SQL.
FUNCTION_CALLS_QUERY = r"""
    SELECT format('%I(%s)', proname, (
               SELECT string_agg(format('NULL::%s', format_type(type, NULL)), ', ' ORDER BY number)
               FROM unnest(proargtypes[:pronargs - 1]) WITH ORDINALITY AS argument(type, number)))
    FROM pg_proc AS p
    WHERE pronamespace = 'pg_catalog'::regnamespace
      AND NOT (proargtypes::oid[] || prorettype)
          && '{internal, cstring, trigger, pg_mcv_list}'::regtype[]::oid[]
"""
OPERATOR_CALLS_QUERY = """
    SELECT format('%s OPERATOR(pg_catalog.%s) NULL::%s',
                  'NULL::' || format_type(nullif(oprleft, 0), NULL), oprname, format_type(oprright, NULL))
    FROM pg_operator
"""
CONCRETE_TYPES = {
    "anycompatiblearray": "int[]", "anyarray": "int[]", "anycompatible": "int", "anynonarray": "int",
    "anyelement": "int", "anyenum": "int", "anyrange": "int4range", "anymultirange": "int4multirange",
    '"any"[]': "text[]", '"any"': "text",
}


def get_sqlstate(connection, expression, is_evaluated=False):
    try:
        connection.execute(f"SELECT {expression} WHERE {is_evaluated}")
    except psycopg.Error as error:
        return error.sqlstate
    return None


def test_no_builtin_is_reported_as_undefined(single_node_group, postgresql):
    with single_node_group.connect() as connection, postgresql.connect() as reference:
        undefined_calls = []
        for query in (FUNCTION_CALLS_QUERY, OPERATOR_CALLS_QUERY):
            for (call,) in reference.execute(query).fetchall():
                for pseudo_type, concrete_type in CONCRETE_TYPES.items():
                    call = call.replace(pseudo_type, concrete_type)
                if get_sqlstate(connection, call) in ("42883", "42704"):
                    undefined_calls.append(call)

        assert not undefined_calls, " ".join(undefined_calls)
        assert get_sqlstate(connection, "no_such_function(1)") == "42883"
        assert get_sqlstate(connection, "abs('a'::text)") == "42883"


def test_no_setting_or_zone_abbreviation_is_reported_as_unknown(single_node_group, postgresql):
    with single_node_group.connect() as connection, postgresql.connect() as reference:
        calls = reference.execute(
            "SELECT format('current_setting(%L)', name) FROM pg_settings UNION ALL "
            "SELECT format('timezone(%L, now())', abbrev) FROM pg_timezone_abbrevs").fetchall()

        assert not [call for (call,) in calls
                    if get_sqlstate(connection, call, is_evaluated=True) not in (None, "0A000")]
        assert get_sqlstate(connection, "current_setting('no_such_setting')", is_evaluated=True) == "42704"


def test_no_system_table_or_column_is_reported_as_undefined(single_node_group, postgresql):
    with single_node_group.connect() as connection, postgresql.connect() as reference:
        subqueries = reference.execute(
            "SELECT format('(SELECT %I FROM %s)', attname, attrelid::regclass) FROM pg_attribute JOIN "
            "pg_class ON oid = attrelid WHERE attnum > 0 AND relkind IN ('r', 'v') AND oid < 16384 "
            "AND relname !~ '^_pg_'")  # Those views are internal to information_schema.

        texts = [text for (text,) in subqueries if get_sqlstate(connection, text) not in (None, "0A000")]
        assert not texts, " ".join(texts)
        assert get_sqlstate(connection, "(SELECT no_such_column FROM pg_class)") == "42703"
