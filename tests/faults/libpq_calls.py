"""Makes psycopg cheaper in a process with many client threads."""

import ctypes

from psycopg.pq import _pq_ctypes as bindings

# These can wait for the server. psycopg calls PQgetResult only when the result is complete.
BLOCKING_FUNCTION_PREFIXES = (
    "PQcancel",
    "PQconnect",
    "PQdescribe",
    "PQexec",
    "PQgetCopyData",
    "PQping",
    "PQprepare",
    "PQreset",
)


def keep_gil_in_nonblocking_calls():
    """Without its C extension, psycopg releases the GIL in each call of libpq, several times per value.

    With 20 client threads, the resulting context switches take 70% of the process's CPU time.
    """
    library = ctypes.PyDLL(bindings.libname)
    for name, function in list(vars(bindings).items()):
        if isinstance(function, bindings.pq._FuncPtr) and not function.__name__.startswith(
            BLOCKING_FUNCTION_PREFIXES
        ):
            replacement = library[function.__name__]
            replacement.argtypes, replacement.restype = function.argtypes, function.restype
            setattr(bindings, name, replacement)
