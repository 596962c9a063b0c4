"""Formats the SQL functions that the reproductions use in indexes."""


def format_function(signature, expression):
    return (f"CREATE OR REPLACE FUNCTION {signature} RETURNS int IMMUTABLE LANGUAGE sql "
            f"AS $$SELECT {expression}$$;")
