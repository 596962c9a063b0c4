// One session debits an account, moves it, and gives its key to a new account. Other debits wait
// for its outcome. The flag of an account identifies it.

#include "scenario.h"

namespace tallydb::transaction_simulator {
namespace {

constexpr int kInitialBalance = 100;
constexpr int kDebitDelta = -60;  // The balance covers one debit.

Status ReplaceAccount(ScenarioSession& session) {
  int account_number = 0;
  RETURN_IF_ERROR(session
                      .ReserveRow("account", kDebitDelta,
                                  session.statement.GetReader().GetNewestKnownPosition(),
                                  [&](Row row) { account_number = row.flag; })
                      .GetStatus());
  session.Pause();
  const std::string new_name = fmt::format("account {}", account_number);
  RETURN_IF_ERROR(session.RemoveRow("account", new_name));
  RETURN_IF_ERROR(session.InsertRow(new_name, {kInitialBalance, account_number}));
  if (session.random.DrawPercent(50)) RETURN_IF_ERROR(session.RemoveRow(new_name));
  RETURN_IF_ERROR(session.InsertRow("account", {kInitialBalance, account_number + 1}));
  return session.connection.Commit();
}

Status DebitAccount(ScenarioSession& session) {
  StatementScope& statement = session.statement;
  Row counter;
  RETURN_IF_ERROR(session.LockRow("counter", {RowLockMode::kShare}, counter).GetStatus());
  std::string value;
  RETURN_IF_ERROR(statement.Get(ScenarioSession::MakeNamedKey("account"), value).GetStatus());
  ASSIGN_OR_RETURN(const RemovalPosition position, statement.GetReader().GetSnapshotPosition());
  session.Pause();
  const auto test_row = [&](Row row) {
    CHECK(row.flag == DecodeRow(value).flag, "the debit of account {} reaches account {}",
          DecodeRow(value).flag, row.flag);
    // As the exception block of a function in a constraint.
    Transaction& transaction = session.connection.GetTransaction();
    transaction.RollbackToSavepoint(*transaction.CreateSavepoint());
  };
  RETURN_IF_ERROR(session.ReserveRow("account", kDebitDelta, position, test_row).GetStatus());
  CHECK(statement.GetRowLocker().GetRowLockCount() == 1,
        "a debit leaves {} row locks instead of the counter's",
        statement.GetRowLocker().GetRowLockCount());
  return {};
}

}  // namespace

Scenario MakeIdentityScenario() {
  Scenario scenario;
  scenario.insert_rows = [](ScenarioSession& session) -> Status {
    RETURN_IF_ERROR(session.InsertRow("counter", {}));
    return session.InsertRow("account", {kInitialBalance});
  };
  for (const auto run_statements : {ReplaceAccount, DebitAccount, DebitAccount}) {
    scenario.roles.emplace_back([run_statements](ScenarioSession& session) {
      session.RunTransaction([&] { return run_statements(session); });
    });
  }
  return scenario;
}

}  // namespace tallydb::transaction_simulator
