"""Reflection, ORM transactions and Alembic migrations, for SQLAlchemy 1.4 and 2."""

import sqlalchemy as sql
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy import orm
from sqlalchemy.dialects import postgresql

Base = orm.declarative_base()


class Account(Base):
    __tablename__ = "accounts"
    __table_args__ = (sql.CheckConstraint("balance >= 0", name="is_covered"), {"comment": "Wallets"})
    id = sql.Column(sql.BigInteger, sql.Identity(start=10), primary_key=True)
    name = sql.Column(sql.String(40), unique=True, server_default="none")
    kind = sql.Column(sql.Enum("asset", "liability", name="account_kind"), server_default="asset")
    balance = sql.Column(sql.Numeric(18, 2), nullable=False, server_default="0")
    cents = sql.Column(sql.BigInteger, sql.Computed("balance * 100"))
    tags = sql.Column(postgresql.ARRAY(sql.Text))
    data = sql.Column(postgresql.JSONB, comment="Free form")
    entries = orm.relationship("Entry")


class Entry(Base):
    __tablename__ = "entries"
    __table_args__ = (sql.Index("debits", "account_id", postgresql_where=sql.text("amount < 0"),
                                postgresql_include=["amount"]),)
    id = sql.Column(sql.Integer, primary_key=True)
    account_id = sql.Column(sql.ForeignKey("accounts.id", ondelete="CASCADE", deferrable=True))
    amount = sql.Column(sql.Integer)


def print_schema(connection):
    inspector = sql.inspect(connection)
    print(inspector.get_enums(), inspector.get_view_names(), sorted(inspector.get_sequence_names()))
    for table_name in sorted(inspector.get_table_names()):
        print(inspector.get_pk_constraint(table_name), inspector.get_table_comment(table_name))
        for part in ("columns", "foreign_keys", "indexes", "unique_constraints", "check_constraints"):
            print(*getattr(inspector, f"get_{part}")(table_name), sep="\n")


def main():
    engine = sql.create_engine("postgresql+psycopg2://", future=True)
    Base.metadata.create_all(engine)
    with orm.Session(engine) as session, session.begin():
        session.add_all([Account(name=name, balance=5, tags=["a", name], data={"a": 1},
                                 entries=[Entry(amount=-1), Entry(amount=6)]) for name in ("Zoë", "Shop")])
        try:
            with session.begin_nested():
                session.get(Account, 10, with_for_update=True).balance -= 9
        except sql.exc.IntegrityError as error:
            print(error.orig.pgcode)
        session.execute(postgresql.insert(Account).values(name="Shop").on_conflict_do_update(
            index_elements=["name"], set_={"kind": "liability"}))
        print(session.execute(
            sql.select(Account.kind, Account.cents, Account.tags[2:2], sql.func.sum(Entry.amount)).join(Entry)
            .where(Account.data["a"].as_integer() == 1).group_by(Account.id).order_by(Account.id)).all())
    with engine.connect() as connection:
        print_schema(connection)
        context = MigrationContext.configure(connection, opts={"compare_server_default": True})
        print(len(compare_metadata(context, Base.metadata)))
        operations = Operations(context)
        operations.add_column("entries", sql.Column("memo", sql.Text, nullable=False, server_default=""))
        operations.alter_column("entries", "amount", type_=sql.Numeric(12), new_column_name="cents")
        operations.drop_constraint("is_covered", "accounts")
        operations.execute("ALTER TYPE account_kind ADD VALUE 'equity'")
        print_schema(connection)
        connection.rollback()
        print_schema(connection)
    Base.metadata.drop_all(engine)


if __name__ == "__main__":
    main()
