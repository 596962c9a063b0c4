#include "outcome_simulation.h"

#include "base/fiber.h"
#include "client.h"
#include "transaction/two_phase/two_phase.h"
#include "transaction/two_phase/two_phase_rows.h"

namespace tallydb::transaction_simulator {
namespace {

using std::chrono::milliseconds;

// Far longer than a stall of the simulated scheduler within one decision.
constexpr Duration kRetention = std::chrono::seconds(40);

// Follows the committed rows of the outcomes and of their index.
class OutcomeChecker {
 public:
  explicit OutcomeChecker(const Clock& clock) : clock_(clock) {}

  bool IsEmpty() const { return decision_times_.empty(); }

  void HandleCommit(const LogEntry& entry) {
    for (const std::string& mutation_list : entry.mutation_lists) {
      ByteReader reader(mutation_list);
      while (const std::optional<Mutation> mutation = ReadMutation(reader)) {
        const KeyspaceId keyspace = GetKeyspace(mutation->key);
        if (keyspace == kOutcomeKeyspace || keyspace == kOutcomeExpiryKeyspace)
          CheckMutation(*mutation);
      }
    }
  }

 private:
  void CheckMutation(const Mutation& mutation) {
    const std::string key(mutation.key);
    if (mutation.type == MutationType::kPut) {
      const WallTime time = DecodeOutcomeRow(key, mutation.value)->decided_at;
      CHECK(decision_times_.emplace(key, time).second, "an outcome was overwritten");
      return;
    }
    const auto row = decision_times_.extract(key);
    CHECK(!row.empty(), "a sweep deletes an outcome that does not exist");
    const Duration age = clock_.GetWallTime() - row.mapped();
    CHECK(age >= kRetention, "an outcome is deleted at an age of {} ms", age / milliseconds(1));
  }

  const Clock& clock_;
  std::map<std::string, WallTime> decision_times_;
};

void DecideRandomGid(TransactionManager& manager, SeededRandom& random) {
  TransactionConnection connection(manager, /*connection_id=*/1);
  const std::string gid = std::to_string(random.DrawBelow(4));
  const std::string_view user = random.DrawPercent(50) ? "first" : "second";
  const bool is_prepared = random.DrawPercent(50) &&
                           connection.BeginTransaction(IsolationLevel::kReadCommitted).IsOk() &&
                           PrepareTransaction(connection, {gid, user, "database"}).IsOk();
  // The gid can be in use, and the node can be a replica.
  std::ignore = DecidePreparedTransaction(
      connection, {gid, is_prepared ? Decision::kCommit : Decision::kRollback, user,
                   /*is_administrator=*/random.DrawPercent(30)});
}

}  // namespace

void SimulateOutcomeExpiry(uint64_t seed) {
  SimulationContext context(seed);
  SeededRandom& random = context.GetRandom();
  OutcomeChecker checker(context);
  ModelGroup group(context, [&](const LogEntry& entry) { checker.HandleCommit(entry); });
  if (random.DrawPercent(70)) group.SetFormat(GroupFormat::kVersion3);
  Managers managers;
  for (ModelNode& node : group.GetNodes()) {
    managers.push_back(std::make_unique<TransactionManager>(
        node,
        TransactionManagerOptions{
            .outcome_retention = kRetention, .clock = &context, .executor_factory = &context}));
  }
  group.FailOver();

  SimulatedLoop loop(context);
  bool is_finished = false;
  const auto decide_gids = [&] {
    for (int count = 0; count < 40; ++count) {
      SleepFor(kRetention / 100 * random.DrawBelow(20));
      if (random.DrawPercent(8)) group.SetFormat(GroupFormat::kVersion4);
      if (random.DrawPercent(10)) group.FailOver();
      for (const auto& manager : managers) DecideRandomGid(*manager, random);
    }
    is_finished = true;
  };
  loop.Post([&] { StartFiber(decide_gids); });
  CHECK(context.GetScheduler().RunUntil([&] { return is_finished && checker.IsEmpty(); },
                                        std::chrono::hours(1)),
        "an outcome has not expired after one hour");
  group.Stop();
  CHECK(context.GetScheduler().RunUntil([&] { return context.AreExecutorsIdle(); },
                                        std::chrono::hours(1)),
        "a task of a TransactionManager has not finished");
}

}  // namespace tallydb::transaction_simulator
