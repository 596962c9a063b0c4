"""A Django application's migrations, introspection and transactions."""

import datetime
import os
import uuid

import django
from django.conf import settings
from django.contrib.postgres.aggregates import ArrayAgg, StringAgg
from django.contrib.postgres.fields import ArrayField
from django.core.management import call_command
from django.db import IntegrityError, connection, migrations, models, transaction
from django.db.migrations.state import ProjectState
from django.db.models import F, Q, functions

CREATE_LEDGER = [
    migrations.CreateModel("Account", [
        ("id", models.BigAutoField(primary_key=True)), ("name", models.CharField(max_length=40, unique=True)),
        ("balance", models.DecimalField(max_digits=18, decimal_places=2, default=0)),
        ("level", models.PositiveIntegerField(default=0)), ("data", models.JSONField(default=dict)),
        ("tags", ArrayField(models.TextField(), default=list)), ("term", models.DurationField(null=True))]),
    migrations.CreateModel("Entry", [
        ("id", models.UUIDField(primary_key=True, default=uuid.uuid4)), ("amount", models.IntegerField()),
        ("account", models.ForeignKey("ledger.Account", models.CASCADE)),
        ("posted", models.DateTimeField())]),
    migrations.AddConstraint("Account", models.CheckConstraint(check=Q(balance__gte=0), name="is_covered")),
    migrations.AddIndex("Entry", models.Index(fields=["-posted"], name="debits", condition=Q(amount__lt=0))),
    migrations.AddIndex("Account", models.Index(functions.Lower("name"), name="lower_name")),
    migrations.AlterUniqueTogether("Entry", {("account", "posted")}),
]
CHANGE_LEDGER = [
    migrations.AlterField("Account", "level", models.BigIntegerField(default=0)),
    migrations.AlterField("Account", "name", models.TextField(unique=True)),
    migrations.AddField("Entry", "memo", models.CharField(max_length=9, default="", db_index=True)),
    migrations.AlterUniqueTogether("Entry", set()),
    migrations.RenameField("Account", "term", "duration"),
    migrations.RenameModel("Account", "Wallet"),
]
FAIL_HALFWAY = [
    migrations.RemoveField("Wallet", "tags"),
    migrations.AddConstraint("Entry", models.UniqueConstraint(fields=["memo"], name="unique_memo")),
]


def apply_operations(state, operations, is_reversed=False):
    migration = migrations.Migration("step", "ledger")
    migration.operations = operations
    try:
        with connection.schema_editor() as editor:
            return (migration.unapply if is_reversed else migration.apply)(state.clone(), editor)
    except IntegrityError as error:
        print(error.__cause__.pgcode)
    finally:
        call_command("inspectdb")
        for name in connection.introspection.table_names():
            for item in sorted(connection.introspection.get_constraints(connection.cursor(), name).items()):
                print(item)
            print(connection.introspection.get_sequences(connection.cursor(), name))


def run_transactions(accounts, entries):
    accounts.bulk_create([accounts.model(name=name, balance=100, data={"a": [name]}, tags=["x", name],
                                         term=datetime.timedelta(days=1.5)) for name in ("Zoë", "Shop")])
    with transaction.atomic():
        for account, amount in zip(accounts.select_for_update().order_by("id"), (-30, 30)):
            accounts.filter(id=account.id).update(balance=F("balance") + amount)
            entries.create(account=account, amount=amount, posted="2024-03-31T23:30:00Z")
        try:
            with transaction.atomic():
                accounts.update(balance=-1)
        except IntegrityError as error:
            print(error.__cause__.diag.constraint_name)
    accounts.update_or_create(name="Fees", defaults={"level": 2})
    print(list(accounts.order_by("id").values().iterator()))
    print(list(accounts.filter(data__a__0="Zoë", tags__0_1=["x"], name__icontains="OË").values("name")))
    print(list(entries.order_by("amount").values_list(
        functions.TruncMonth("posted"), models.Window(models.Sum("amount"), order_by=F("amount").asc()))))
    print(entries.aggregate(models.StdDev("amount"), amounts=ArrayAgg("amount", ordering="amount"),
                            names=StringAgg("account__name", ",", ordering="amount")))


def main():
    settings.configure(
        DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}},
        INSTALLED_APPS=[f"django.contrib.{name}"
                        for name in ("contenttypes", "auth", "sessions", "postgres")],
        USE_TZ=True, TIME_ZONE="Europe/Berlin", SECRET_KEY="test")
    django.setup()
    call_command("migrate")
    call_command("inspectdb")
    call_command("flush", interactive=False)
    call_command("migrate", "contenttypes", "zero")
    state = apply_operations(ProjectState(), CREATE_LEDGER)
    run_transactions(*(state.apps.get_model("ledger", name).objects for name in ("Account", "Entry")))
    apply_operations(apply_operations(state, CHANGE_LEDGER), FAIL_HALFWAY)
    apply_operations(state, CHANGE_LEDGER, is_reversed=True)
    apply_operations(ProjectState(), CREATE_LEDGER, is_reversed=True)


if __name__ == "__main__":
    main()
