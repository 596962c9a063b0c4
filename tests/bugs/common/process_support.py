"""Ends a process that need not be a child."""
import os
import select


def terminate_process(pid, signal_number):
    """Sends the signal, and waits until the process has exited and released its file locks."""
    with open(os.pidfd_open(pid), "rb", buffering=0) as descriptor:
        os.kill(pid, signal_number)
        poller = select.poll()
        poller.register(descriptor, select.POLLIN)
        if not poller.poll(60_000):
            raise RuntimeError(f"pid={pid} did not exit within 60 s of signal_number={signal_number}")
