#include "scenario.h"

#include "base/fiber.h"
#include "transaction/testing/text_column_codec.h"
#include "transaction/two_phase/two_phase.h"

namespace tallydb::transaction_simulator {

void ScenarioSession::Pause() { SleepFor(DrawDelay(random, std::chrono::microseconds(500))); }

bool ScenarioSession::RunTransaction(absl::FunctionRef<Status()> body) {
  Status status = connection.BeginTransaction(IsolationLevel::kReadCommitted);
  if (status.IsOk()) status = statement.Begin({});
  if (status.IsOk()) status = body();
  statement.End();
  connection.Rollback();
  CHECK(status.IsOk() || status.GetCode() == StatusCode::kDeadlockDetected ||
            status.GetCode() == StatusCode::kDiskFull,
        "{}", status.ToString());
  return status.IsOk();
}

Result<LockedRowState> ScenarioSession::LockRow(std::string_view name,
                                                const RowLockRequest& request, Row& row) {
  RETURN_IF_ERROR(statement.Begin({}));
  std::string value;
  ASSIGN_OR_RETURN(const LockedRowState state,
                   statement.GetRowLocker().LockRow(MakeNamedKey(name), request, value));
  if (HasValue(state)) row = DecodeRow(value);
  return state;
}

Status ScenarioSession::UpdateRow(std::string_view name, Row row) {
  Row old_row;
  RETURN_IF_ERROR(LockRow(name, {}, old_row).GetStatus());
  return statement.Put(MakeNamedKey(name), EncodeRow(row));
}

Status ScenarioSession::InsertRow(std::string_view name, Row row) {
  RETURN_IF_ERROR(statement.Begin({}));
  ASSIGN_OR_RETURN(const bool is_inserted,
                   statement.Insert(MakeNamedKey(name), EncodeRow(row), /*is_primary_key=*/true));
  CHECK(is_inserted, "row \"{}\" exists already", name);
  return {};
}

Status ScenarioSession::RemoveRow(std::string_view name, std::string_view new_name) {
  Row old_row;
  RETURN_IF_ERROR(LockRow(name, {RowLockMode::kUpdate}, old_row).GetStatus());
  statement.RecordRowRemoval(MakeNamedKey(name), new_name.empty() ? "" : MakeNamedKey(new_name));
  return statement.Delete(MakeNamedKey(name));
}

Result<ReserveOutcome> ScenarioSession::ReserveRow(std::string_view name, int delta,
                                                   RemovalPosition position,
                                                   absl::FunctionRef<void(Row)> test_row) {
  ReservationRequest request;
  AddIncrement(request, /*column_index=*/0, delta, {.minimum = 0});
  std::string value;
  return tallydb::ReserveRow(
      statement, {MakeNamedKey(name), position, &request, /*expects_row=*/true}, value, [&] {
        test_row(DecodeRow(value));
        return true;
      });
}

Status ScenarioSession::MaybeWriteLargeValue() {
  if (!random.DrawPercent(15)) return {};
  return statement.Put(MakeKey(kMarkerKeyspace), std::string(kLargeValueSizeBytes, 'x'));
}

Status ScenarioSession::EndTransaction(const std::string& gid, bool commits) {
  if (!random.DrawPercent(25)) return commits ? connection.Commit() : Status();
  RETURN_IF_ERROR(PrepareTransaction(connection, {gid, "user", "database"}));
  const DecisionRequest request{gid, commits ? Decision::kCommit : Decision::kRollback, "user"};
  while (!DecidePreparedTransaction(connection, request).IsOk()) Pause();
  return {};
}

void RunScenario(SimulationContext& context, Managers& managers, std::deque<SimulatedLoop>& loops,
                 const Scenario& scenario) {
  constexpr int kRepetitionCount = 12;
  const auto find_primary = [&] {
    return std::ranges::find(managers, NodeRole::kPrimary, &TransactionManager::GetRole);
  };
  CHECK(context.GetScheduler().RunUntil([&] { return find_primary() != managers.end(); },
                                        std::chrono::hours(1)),
        "no node is the primary after one hour");
  TransactionManager& primary = **find_primary();
  const auto run_sessions = [&](const std::vector<ScenarioRole>& roles, int repetition_count) {
    size_t finished_count = 0;
    for (size_t index = 0; index < roles.size(); ++index) {
      SimulatedLoop* const loop = &loops.emplace_back(context);
      const auto run_session = [&, loop, index] {
        auto session = std::make_unique<ScenarioSession>(primary, index + 1, loop->GetRandom());
        for (int count = 0; count < repetition_count; ++count) {
          session->Pause();
          roles[index](*session);
        }
        session.reset();
        ++finished_count;
      };
      loop->Post([run_session] { StartFiber(run_session); });
    }
    CHECK(context.GetScheduler().RunUntil([&] { return finished_count == roles.size(); },
                                          std::chrono::hours(1)),
          "a session of a scenario has not finished after one hour");
  };
  const auto insert_rows = [&](ScenarioSession& session) {
    const auto insert_and_commit = [&]() -> Status {
      RETURN_IF_ERROR(scenario.insert_rows(session));
      RETURN_IF_ERROR(session.connection.Commit());
      return session.connection.GetReplyBarrier().Wait();
    };
    while (!session.RunTransaction(insert_and_commit)) session.Pause();
  };
  run_sessions({insert_rows}, 1);
  run_sessions(scenario.roles, kRepetitionCount);
}

}  // namespace tallydb::transaction_simulator
