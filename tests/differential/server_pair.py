"""Runs each statement on TallyDB and on PostgreSQL, and records the differences."""

import collections

from psycopg import pq

TEXT_FORMAT = 0
BINARY_FORMAT = 1
FORMATS = [TEXT_FORMAT, BINARY_FORMAT]
CONSTRAINT_VIOLATIONS = {"23502", "23503", "23505", "23514"}
# By type OID and negative NaN.
POSITIVE_NANS = {(700, b"\xff\xc0" + bytes(2)): b"\x7f\xc0" + bytes(2),
                 (701, b"\xff\xf8" + bytes(6)): b"\x7f\xf8" + bytes(6)}
MAXIMUM_REPORTED_DIFFERENCE_COUNT = 40

Outcome = collections.namedtuple("Outcome", "sqlstate command_tag columns rows")


def get_value(result, row_index, column_index):
    """The sign of a binary NaN depends on the order of the operands in the machine code."""
    value = result.get_value(row_index, column_index)
    return value and POSITIVE_NANS.get((result.ftype(column_index), bytes(value)), value)


def run_statement(connection, statement, is_ordered, parameters, result_format, ignores_modifiers):
    """Returns the Outcome and the error message. `parameters` are (type oid, format, bytes) tuples."""
    if parameters is None and result_format == TEXT_FORMAT:
        result = connection.pgconn.exec_(statement.encode())
    else:
        type_oids, formats, values = zip(*parameters) if parameters else (None, None, None)
        result = connection.pgconn.exec_params(statement.encode(), values, type_oids, formats, result_format)
    assert connection.pgconn.status == pq.ConnStatus.OK, f"connection lost in: {statement}"
    if result.status == pq.ExecStatus.FATAL_ERROR:
        sqlstate = result.error_field(pq.DiagnosticField.SQLSTATE).decode()
        return Outcome(sqlstate, None, None, None), result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY)
    column_indexes = range(result.nfields)
    columns = [(result.fname(index), result.ftype(index), None if ignores_modifiers else result.fmod(index))
               for index in column_indexes]
    rows = [tuple(get_value(result, row_index, index) for index in column_indexes)
            for row_index in range(result.ntuples)]
    return Outcome(None, result.command_status, columns, rows if is_ordered else sorted(rows, key=repr)), None


def describe_difference(actual, expected):
    for field in Outcome._fields:
        actual_value, expected_value = getattr(actual, field), getattr(expected, field)
        if actual_value == expected_value:
            continue
        if field in ("rows", "columns") and len(actual_value) == len(expected_value):
            actual_value, expected_value = next(
                pair for pair in zip(actual_value, expected_value) if pair[0] != pair[1])
        return f"{field}: TallyDB {actual_value!r:.300}, PostgreSQL {expected_value!r:.300}"


class ServerPair:
    def __init__(self, tallydb_connection, postgresql_connection):
        self._tallydb = tallydb_connection
        self._postgresql = postgresql_connection
        self.differences = []
        self.success_count = 0

    def compare(self, statement, is_ordered=False, parameters=None, result_format=TEXT_FORMAT,
                ignores_modifiers=False, ignores_violation_kind=False, reference_statement=None):
        """Returns PostgreSQL's Outcome. PostgreSQL runs `reference_statement` instead, if it is set."""
        arguments = (is_ordered, parameters, result_format, ignores_modifiers)
        expected, expected_message = run_statement(
            self._postgresql, reference_statement or statement, *arguments)
        actual, actual_message = run_statement(self._tallydb, statement, *arguments)
        if ignores_violation_kind and {actual.sqlstate, expected.sqlstate} <= CONSTRAINT_VIOLATIONS:
            actual = expected
        if actual == expected:
            self.success_count += expected.sqlstate is None
        else:
            self.differences.append(
                f"{statement} {parameters or ''}\n    {describe_difference(actual, expected)} "
                f"{actual_message or expected_message or ''}")
        return expected

    def compare_if_accepted(self, statement):
        """As compare, except that TallyDB can also fail with class 22 or 0A000."""
        sqlstate = self._tallydb.pgconn.exec_(statement.encode()).error_field(pq.DiagnosticField.SQLSTATE)
        if not (sqlstate or b"").startswith((b"22", b"0A000")):
            self.compare(statement)

    def compare_if_supported(self, statement):
        """As compare, except that TallyDB can fail with 0A000."""
        result = self._tallydb.pgconn.exec_(statement.encode())
        if result.error_field(pq.DiagnosticField.SQLSTATE) != b"0A000":
            self.compare(statement)

    def remove_refusal(self):
        """Removes and returns the last difference if it is TallyDB's SQLSTATE 0A000."""
        is_refusal = self.differences and "sqlstate: TallyDB '0A000'" in self.differences[-1]
        return self.differences.pop() if is_refusal else None

    def execute(self, statement):
        """Runs a statement that must succeed on both servers."""
        self._postgresql.execute(statement)
        self._tallydb.execute(statement)

    def disable_reference_pruning(self):
        """PostgreSQL 15 can prune a default range partition that has matching rows."""
        self._postgresql.execute("SET enable_partition_pruning = off")

    def assert_no_differences(self, minimum_success_count):
        """`minimum_success_count` detects a generator whose statements all fail on both servers."""
        shortest = sorted(self.differences, key=len)[:MAXIMUM_REPORTED_DIFFERENCE_COUNT]
        if shortest:
            raise AssertionError(f"{len(self.differences)} differences:\n" + "\n".join(shortest))
        assert self.success_count >= minimum_success_count
