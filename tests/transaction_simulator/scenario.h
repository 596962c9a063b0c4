#pragma once

// Sessions with fixed roles on one primary, for the rules that relate several replies of one
// connection. The seed selects their variants and their interleaving.

#include <functional>

#include "client.h"
#include "transaction/escrow/statement_reservations.h"

namespace tallydb::transaction_simulator {

// A connection at READ COMMITTED. Each method that takes a row's `name` is one statement.
class ScenarioSession {
 public:
  ScenarioSession(TransactionManager& manager, ConnectionId id, SeededRandom& random)
      : connection(manager, id), random(random) {}

  static std::string MakeNamedKey(std::string_view name) { return MakeKey(kRowKeyspace, name); }

  void Pause();
  // Rolls back unless `body` ends the transaction. Returns false after a deadlock or a full disk.
  bool RunTransaction(absl::FunctionRef<Status()> body);
  // Sets `row` if the result has a value.
  Result<LockedRowState> LockRow(std::string_view name, const RowLockRequest& request, Row& row);
  Status UpdateRow(std::string_view name, Row row);
  Status InsertRow(std::string_view name, Row row);
  // The caller inserts the row again unless `new_name` is empty.
  Status RemoveRow(std::string_view name, std::string_view new_name = {});
  // Adds `delta` to a balance that must not become negative. Calls `test_row` as its constraint.
  Result<ReserveOutcome> ReserveRow(std::string_view name, int delta, RemovalPosition position,
                                    absl::FunctionRef<void(Row)> test_row);
  // Makes some transactions large writes.
  Status MaybeWriteLargeValue();
  // Prepares some transactions as `gid` first.
  Status EndTransaction(const std::string& gid, bool commits);

  TransactionConnection connection;
  StatementScope statement{connection};
  SeededRandom& random;
};

using ScenarioRole = std::function<void(ScenarioSession&)>;

struct Scenario {
  std::function<Status(ScenarioSession&)> insert_rows;
  std::vector<ScenarioRole> roles;  // Each is one transaction, which its session repeats.
};

// A connection that has seen a part of the end of a transaction must see all of it.
Scenario MakeVisibilityScenario();
// A reservation must reach the row of its snapshot, and release nothing else.
Scenario MakeIdentityScenario();
// A key with a generated UUID must be inserted at most once.
Scenario MakeUuidScenario();

// Waits until one of `managers` is the primary. Adds a loop for each session.
void RunScenario(SimulationContext& context, Managers& managers, std::deque<SimulatedLoop>& loops,
                 const Scenario& scenario);

}  // namespace tallydb::transaction_simulator
