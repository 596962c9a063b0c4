# A node aborted at its start at the task limit

## Found by

An independent model tester (memory).

## Symptom

With a task limit two above what release 0.4.0 uses, the node ended with SIGABRT and an uncaught `std::system_error`.

## Cause

Executors now start their threads at creation, about eleven more, and six constructors of permanent threads still throw.

## Fix

The server's terminate handler turns this exception into an exit with status 1 and a message that names the task limit. It also covers the threads of libraries, and unwinds no half-constructed node.
The node still needs those threads to start.

## Tests

`resources/task_limit_aborts_start`.
