"""Polling with a timeout, for use instead of fixed sleeps."""

import time

DEFAULT_TIMEOUT_SECONDS = 60


def wait_until(condition, description, timeout_seconds=DEFAULT_TIMEOUT_SECONDS, ignored_errors=()):
    """Calls `condition` until it returns a truthy value, and returns that value.

    An exception of a type in `ignored_errors` counts as a falsy result.
    """
    deadline = time.monotonic() + timeout_seconds
    interval_seconds = 0.005
    while True:
        try:
            if result := condition():
                return result
        except ignored_errors as error:
            result = error
        if time.monotonic() > deadline:
            raise TimeoutError(
                f"timeout_seconds={timeout_seconds} expired before: {description}; last result: {result!r}")
        time.sleep(interval_seconds)
        interval_seconds = min(interval_seconds * 1.5, 0.1)
