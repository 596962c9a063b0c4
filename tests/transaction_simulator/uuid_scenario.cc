// Sessions generate UUIDs, and insert their own or the newest one of another session.

#include <set>

#include "scenario.h"

namespace tallydb::transaction_simulator {
namespace {

struct PaymentHistory {
  int generated_count = 0;
  int ended_count = 0;
  std::string newest_uuid;
  std::set<std::string> committed_uuids;
};

Status InsertPayment(ScenarioSession& session, PaymentHistory& history) {
  std::string uuid = history.newest_uuid;
  if (uuid.empty() || session.random.DrawPercent(50)) {
    uuid = fmt::format("{:<16}", ++history.generated_count);
    session.connection.RegisterRandomUuid(std::span<char, GeneratedUuids::kUuidSizeBytes>(uuid));
    history.newest_uuid = uuid;
    // Another session can commit the key meanwhile, and the row cache can erase it.
    for (uint64_t count = session.random.DrawBelow(8); count > 0; --count) session.Pause();
  }
  ASSIGN_OR_RETURN(const bool is_inserted,
                   session.statement.Insert(ScenarioSession::MakeNamedKey(uuid), EncodeRow(Row{}),
                                            /*is_primary_key=*/true));
  if (!is_inserted) return {};
  RETURN_IF_ERROR(session.MaybeWriteLargeValue());
  const bool commits = session.random.DrawPercent(80);
  RETURN_IF_ERROR(
      session.EndTransaction(fmt::format("payment {}", ++history.ended_count), commits));
  CHECK(!commits || history.committed_uuids.insert(uuid).second, "payment {:.8} is inserted twice",
        uuid);
  return {};
}

}  // namespace

Scenario MakeUuidScenario() {
  const auto history = std::make_shared<PaymentHistory>();
  const ScenarioRole insert_payment = [history](ScenarioSession& session) {
    session.RunTransaction([&] { return InsertPayment(session, *history); });
  };
  return {.insert_rows = [](ScenarioSession&) { return Status(); },
          .roles = {insert_payment, insert_payment, insert_payment}};
}

}  // namespace tallydb::transaction_simulator
