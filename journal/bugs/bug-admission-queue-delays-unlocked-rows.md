# Payments to unlocked rows timed out behind a pile-up

## Found by

An independent model tester (memory).

## Symptom

While 3,000 calls of `pay(1)` waited for a prepare, 20 clients that paid other rows waited 30 s and got 55P03. Release 0.4.0 served them within 0.08 s.

## Cause

Statements were queued by their text alone, and arrivals for the locked row consumed every probe token.

## Fix

Behind lock waiters, only statements with the same text and arguments are queued; see [the decision](../decisions/statement-admission.md).
The cost: a pile-up whose arguments differ is refused with 53200 at the memory limit, where it was queued before. Each lock wait has a few more instructions, which were not measured.

In one run on a loaded machine, the 20 clients committed 18,611 payments, each within 0.06 s. The node peaked at 138 MB, with a bound of 224 MB.

## Tests

`resources/queued_payments_to_unlocked_rows_time_out`, and `test_pileup_with_distinct_arguments_delays_no_other_row` in `tests/operations/test_statement_admission.py`.

## Open

`resources/identical_payments_share_queue_of_pileup`: the row can depend on a setting, a query or `random()`. The class is chosen before the statement runs, and running it takes the memory that the queue saves. Hashing the custom settings into the class would
turn a pile-up with a request id in a setting into refusals with 53200, and covers neither other case. A fix must undo a statement at its lock wait and queue it by that row, which was not attempted for lack of time.
