import concurrent.futures
import contextlib
import pathlib
import random
import runpy
import sys
import threading
import uuid
from decimal import Decimal

import pytest

from support.commands import run_command
from support.waiting import wait_until

EXAMPLE_PATH = pathlib.Path(__file__).parents[2] / "examples/ledger.py"


def test_example_prints_the_balances(single_node_group):
    output = run_command(sys.executable, EXAMPLE_PATH, env=single_node_group.get_environment()).stdout
    assert output.splitlines() == ["declined 50.00: the funds are on hold", "bank -100.00", "shop 79.90",
                                   "wallet 20.10", "inconsistencies: 0"]


def test_each_payment_is_posted_once_through_a_failover(module_group, fail_over):
    example = runpy.run_path(str(EXAMPLE_PATH))
    connection_options = module_group.get_connection_options()
    ledger = example["Ledger"](**connection_options)
    ledger.create_schema()
    bank = ledger.open_account("bank", can_be_negative=True)
    wallets = [ledger.open_account(f"wallet{index}") for index in range(5)]
    ledger.post_entry(uuid.uuid4(), {bank: -500, **{wallet: 100 for wallet in wallets}})
    payments, should_stop = [], threading.Event()

    def send_payments(seed):
        generator = random.Random(seed)
        with contextlib.closing(example["Ledger"](**connection_options)) as client:
            while not should_stop.is_set():
                (payer, payee), amount = generator.sample(wallets,
                                                          2), Decimal(generator.randint(1, 6000)) / 100
                with contextlib.suppress(example["InsufficientFundsError"]):
                    if generator.random() < 0.5:
                        client.post_entry(uuid.uuid4(), {payer: -amount, payee: amount})
                    else:
                        client.place_hold(uuid.uuid4(), payer, payee, amount)
                    payments.append((payer, payee, amount))
                client.capture_holds(batch_size=2)

    def wait_for_payments():
        expected_count = len(payments) + 100
        wait_until(lambda: len(payments) >= expected_count or any(future.done() for future in futures),
                   "100 more payments")

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(send_payments, seed) for seed in range(4)]
        try:
            wait_for_payments()
            fail_over()
            wait_for_payments()
        finally:
            should_stop.set()
    for future in futures:
        future.result()

    while ledger.capture_holds():
        pass
    expected_balances = {wallet: 100 for wallet in wallets}
    for payer, payee, amount in payments:
        expected_balances[payer] -= amount
        expected_balances[payee] += amount
    balances = ledger.get_balances()
    assert [balances[f"wallet{index}"] for index in range(5)] == list(expected_balances.values())
    assert ledger.list_inconsistencies() == []
    ledger.close()


def test_invalid_amounts_and_reused_ids_move_no_money(start_group):
    options = start_group(node_count=1).get_connection_options()
    with contextlib.closing(runpy.run_path(str(EXAMPLE_PATH))["Ledger"](**options)) as ledger:
        ledger.create_schema()
        bank, shop = ledger.open_account("bank", can_be_negative=True), ledger.open_account("shop")
        for amount in (Decimal("NaN"), Decimal("Infinity"), Decimal("0.015"), 0.125, float("nan")):
            with pytest.raises(ValueError):
                ledger.place_hold(uuid.uuid4(), bank, shop, amount)
            with pytest.raises(ValueError):
                ledger.post_entry(uuid.uuid4(), {bank: -amount, shop: amount})
        order_id = uuid.uuid4()
        ledger.post_entry(order_id, {bank: -1, shop: 1})
        ledger.place_hold(order_id, bank, shop, Decimal("2.500"))
        assert ledger.capture_holds() == 1
        assert ledger.get_balances() == {"bank": Decimal("-3.50"), "shop": Decimal("3.50")}
