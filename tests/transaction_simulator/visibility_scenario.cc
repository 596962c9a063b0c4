// One writer commits generations. Generation N sets the header and the item to N, replaces order N
// for the last time, and inserts order N + 1. Readers learn a generation from the header.

#include "scenario.h"

namespace tallydb::transaction_simulator {
namespace {

struct WriterProgress {
  int generation = 0;
  int transaction_count = 0;
  bool has_locked_header = false;  // In the latest transaction.
};

std::string MakeOrderName(int generation) { return fmt::format("order {}", generation); }

Status WriteHeader(ScenarioSession& session, int generation) {
  if (session.random.DrawPercent(50)) return session.UpdateRow("header", {generation});
  ASSIGN_OR_RETURN(
      const ReserveOutcome outcome,
      session.ReserveRow("header", 1, session.statement.GetReader().GetNewestKnownPosition(),
                         [](Row) {}));
  CHECK(outcome == ReserveOutcome::kReserved, "the header has outcome {}", ToInteger(outcome));
  return {};
}

Status WriteGeneration(ScenarioSession& session, WriterProgress& progress) {
  constexpr uint64_t kStepCount = 4;
  const int generation = progress.generation + 1;
  const uint64_t first_step = session.random.DrawBelow(kStepCount);
  for (uint64_t step = first_step; step < first_step + kStepCount; ++step) {
    if (step % kStepCount == 0) {
      RETURN_IF_ERROR(WriteHeader(session, generation));
      progress.has_locked_header = true;
    } else if (step % kStepCount == 1) {
      RETURN_IF_ERROR(session.UpdateRow("item", {generation}));
    } else if (step % kStepCount == 2) {
      RETURN_IF_ERROR(session.RemoveRow(MakeOrderName(generation)));
      RETURN_IF_ERROR(session.InsertRow(MakeOrderName(generation), {generation}));
    } else {
      RETURN_IF_ERROR(session.InsertRow(MakeOrderName(generation + 1), {}));
    }
  }
  return session.MaybeWriteLargeValue();
}

void RunWriter(ScenarioSession& session, WriterProgress& progress) {
  ++progress.transaction_count;
  progress.has_locked_header = false;
  const bool commits = session.random.DrawPercent(70);
  const bool has_succeeded = session.RunTransaction([&]() -> Status {
    ASSIGN_OR_RETURN(const Savepoint savepoint,
                     session.connection.GetTransaction().CreateSavepoint());
    RETURN_IF_ERROR(WriteGeneration(session, progress));
    session.Pause();
    if (!commits && session.random.DrawPercent(40))
      session.connection.GetTransaction().RollbackToSavepoint(savepoint);
    return session.EndTransaction(std::to_string(progress.transaction_count), commits);
  });
  if (commits && has_succeeded) ++progress.generation;
}

// The lock of the header shows that the writer's transaction has ended, also by a rollback.
Result<int> LockHeader(ScenarioSession& session, const WriterProgress& progress) {
  Row header;
  RETURN_IF_ERROR(session.LockRow("header", {.is_lock_only = true}, header).GetStatus());
  if (!progress.has_locked_header || session.random.DrawPercent(50)) return header.balance;
  const int transaction_count = progress.transaction_count;
  Row item;
  ASSIGN_OR_RETURN(const LockedRowState state,
                   session.LockRow("item", {RowLockMode::kShare, WaitPolicy::kSkipLocked}, item));
  CHECK(state != LockedRowState::kSkipped || progress.transaction_count != transaction_count,
        "transaction {} has released the header, but not the item", transaction_count);
  return header.balance;
}

Result<int> ReadHeader(ScenarioSession& session) {
  StatementScope nested_statement(session.connection);
  RETURN_IF_ERROR(nested_statement.BeginNested(session.statement, NestedSnapshot::kNewSnapshot));
  StatementScope& reader = session.random.DrawPercent(50) ? nested_statement : session.statement;
  std::string value;
  RETURN_IF_ERROR(reader.Get(ScenarioSession::MakeNamedKey("header"), value).GetStatus());
  return DecodeRow(value).balance;
}

Status CheckItem(ScenarioSession& session, int generation) {
  Row item;
  RETURN_IF_ERROR(session.LockRow("item", {RowLockMode::kKeyShare}, item).GetStatus());
  CHECK(item.balance >= generation, "KEY SHARE returns generation {} after {}", item.balance,
        generation);
  return {};
}

Status CheckInsertedOrder(ScenarioSession& session, int generation) {
  Row order;
  ASSIGN_OR_RETURN(const LockedRowState state,
                   session.LockRow(MakeOrderName(generation + 1), {RowLockMode::kShare}, order));
  CHECK(state == LockedRowState::kPresent, "the insertion of generation {} is missing", generation);
  return {};
}

Status CheckReplacedOrder(ScenarioSession& session, int generation) {
  StatementScope& statement = session.statement;
  RETURN_IF_ERROR(statement.Begin({}));
  std::string value;
  std::string moved_key;
  ASSIGN_OR_RETURN(const LockedRowState state,
                   statement.GetRowLocker().LockAndFollowRow(
                       ScenarioSession::MakeNamedKey(MakeOrderName(generation)),
                       statement.GetReader().GetNewestKnownPosition(),
                       {RowLockMode::kShare, WaitPolicy::kSkipLocked}, value, moved_key));
  CHECK(state == LockedRowState::kPresent && DecodeRow(value).balance == generation,
        "the replacement of generation {} has state {}", generation, ToInteger(state));
  return {};
}

Status InsertDuplicateOrder(ScenarioSession& session, int generation) {
  ASSIGN_OR_RETURN(
      const bool is_inserted,
      session.statement.Insert(ScenarioSession::MakeNamedKey(MakeOrderName(generation)), ""));
  CHECK(!is_inserted, "order {} is inserted twice", generation);
  return {};
}

void RunReader(ScenarioSession& session, const WriterProgress& progress) {
  constexpr std::array kChecks = {CheckItem, CheckInsertedOrder, CheckReplacedOrder,
                                  InsertDuplicateOrder};
  session.RunTransaction([&]() -> Status {
    ASSIGN_OR_RETURN(const int generation, session.random.DrawPercent(50)
                                               ? LockHeader(session, progress)
                                               : ReadHeader(session));
    return kChecks[session.random.DrawBelow(kChecks.size())](session, generation);
  });
}

}  // namespace

Scenario MakeVisibilityScenario() {
  const auto progress = std::make_shared<WriterProgress>();
  Scenario scenario;
  scenario.insert_rows = [](ScenarioSession& session) -> Status {
    for (const char* name : {"header", "item", "order 0", "order 1"})
      RETURN_IF_ERROR(session.InsertRow(name, {}));
    return {};
  };
  scenario.roles.assign(4, [progress](ScenarioSession& session) { RunReader(session, *progress); });
  scenario.roles.emplace_back(
      [progress](ScenarioSession& session) { RunWriter(session, *progress); });
  return scenario;
}

}  // namespace tallydb::transaction_simulator
