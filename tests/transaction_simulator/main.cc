// Runs the transaction layer with random clients through failovers, and compares it with a model.

#include "../simulator/seed_runner.h"
#include "client.h"
#include "outcome_simulation.h"
#include "scenario.h"
#include "transaction/testing/text_column_codec.h"

namespace tallydb::transaction_simulator {
namespace {

using std::chrono::milliseconds;

TransactionManagerOptions DrawOptions(SimulationContext& context) {
  SeededRandom& random = context.GetRandom();
  return {.row_cache_size_bytes = random.DrawPercent(50) ? 0U : 1U << 20,
          .spill_threshold_bytes = random.DrawPercent(10) ? 300 : kLargeValueSizeBytes - 1,
          .large_write_threshold_bytes = kLargeValueSizeBytes - 1,
          .compact_lock_threshold = random.DrawPercent(20) ? 2U : 100U,
          .releases_locks_early = random.DrawPercent(90),
          .maximum_reservation_count = random.DrawPercent(20) ? 2U : 100U,
          .clock = &context,
          .executor_factory = &context};
}

Managers StartManagers(SimulationContext& context, ModelGroup& group, const ColumnCodec& codec) {
  Managers managers;
  for (ModelNode& node : group.GetNodes()) {
    managers.push_back(std::make_unique<TransactionManager>(node, DrawOptions(context)));
    managers.back()->SetColumnCodec(codec);
  }
  group.FailOver();
  return managers;
}

void StopGroup(SimulationContext& context, ModelGroup& group) {
  group.Stop();
  CHECK(context.GetScheduler().RunUntil([&] { return context.AreExecutorsIdle(); },
                                        std::chrono::hours(1)),
        "a task of a TransactionManager has not finished");
}

void RunScenarios(uint64_t seed) {
  SimulationContext context(seed);
  ModelGroup group(context, [](const LogEntry&) {});
  const TextColumnCodec codec;
  Managers managers = StartManagers(context, group, codec);
  group.DelayPublicationReports();
  std::deque<SimulatedLoop> loops;
  for (const Scenario& scenario :
       {MakeVisibilityScenario(), MakeIdentityScenario(), MakeUuidScenario()})
    RunScenario(context, managers, loops, scenario);
  StopGroup(context, group);
}

std::vector<uint64_t> RunSeed(uint64_t seed) {
  RunScenarios(seed);
  SimulateOutcomeExpiry(seed);
  SimulationContext context(seed);
  SeededRandom& random = context.GetRandom();
  Model model;
  ModelGroup group(context, [&](const LogEntry& entry) { model.HandleCommit(entry); });
  const TextColumnCodec codec;
  Managers managers = StartManagers(context, group, codec);

  const Workload workload(random);
  SimulatedLoop reply_loop(context);
  std::deque<Client> clients;
  for (ConnectionId id = 2 + random.DrawBelow(11); id > 0; --id) {
    clients.emplace_back(context, model, workload, managers, reply_loop, id);
  }
  const auto are_finished = [&] { return std::ranges::all_of(clients, &Client::IsFinished); };
  // The faults end, because each of them would also resolve a lost wakeup or a missed deadlock.
  for (uint64_t fault_count = random.DrawBelow(60); fault_count > 0; --fault_count) {
    if (context.GetScheduler().RunUntil(are_finished, DrawDelay(random, milliseconds(30)))) break;
    if (random.DrawPercent(60)) {
      group.FailOver();
    } else {
      clients[random.DrawBelow(clients.size())].Interrupt();
    }
  }
  CHECK(context.GetScheduler().RunUntil(are_finished, std::chrono::hours(1)),
        "a client has not finished after one hour");
  StopGroup(context, group);
  for (const auto& manager : managers) {
    const TransactionStatistics statistics = manager->GetStatistics();
    context.AddCount(Counter::kReservations, statistics.reservation_count);
    context.AddCount(Counter::kLockWaits, statistics.lock_wait_count);
    context.AddCount(Counter::kDeadlocks, statistics.deadlock_count);
    context.AddCount(Counter::kSerializationFailures, statistics.serialization_failure_count);
  }
  return context.GetCounts();
}

}  // namespace
}  // namespace tallydb::transaction_simulator

int main(int argument_count, char** arguments) {
  namespace simulator = tallydb::transaction_simulator;
  return tallydb::RunSimulatorProgram(
      {"transaction_simulator", "Deterministic simulation of transactions through failovers",
       simulator::kCounterNames, simulator::RunSeed},
      argument_count, arguments);
}
