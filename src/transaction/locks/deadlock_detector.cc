#include "transaction/locks/deadlock_detector.h"

#include <algorithm>

namespace tallydb {
namespace {

constexpr size_t kNoPredecessor = -1;

struct SearchNode {
  std::shared_ptr<SharedConnection> connection;
  ConnectionId id;
  LockWait wait;
  size_t predecessor_index;
};

// Returns the waits of a cycle that starts at `nodes[0]`, last one first, or nothing.
std::vector<SearchNode> FindCycle(PrimaryState& primary, const ConnectionRegistry& connections,
                                  std::vector<SearchNode> nodes) {
  absl::flat_hash_set<ConnectionId> visited_ids;
  for (size_t index = 0; index < nodes.size(); ++index) {
    for (const LockHolderInfo& blocker :
         ListBlockers(primary, nodes[index].id, nodes[index].wait, PreparedBlockers::kNone)) {
      const ConnectionId id = blocker.connection_id;
      if (id == nodes[0].id) {
        std::vector<SearchNode> cycle;
        for (; index != kNoPredecessor; index = nodes[index].predecessor_index) {
          cycle.push_back(nodes[index]);
        }
        return cycle;
      }
      if (id == 0 || !visited_ids.insert(id).second) continue;
      auto connection = connections.FindConnection(id);
      if (auto wait = connection ? connection->GetLockWait() : std::nullopt) {
        nodes.push_back({std::move(connection), id, *std::move(wait), index});
      }
    }
  }
  return {};
}

// The search reads each edge at a different time. A connection releases nothing while it waits, so
// the cycle is real if every edge is seen again and every wait has lasted throughout.
bool ConfirmCycle(PrimaryState& primary, const std::vector<SearchNode>& cycle) {
  ConnectionId successor_id = cycle.back().id;
  for (const SearchNode& node : cycle) {
    const auto blockers = ListBlockers(primary, node.id, node.wait, PreparedBlockers::kNone);
    if (std::none_of(blockers.begin(), blockers.end(), [&](const LockHolderInfo& blocker) {
          return blocker.connection_id == successor_id;
        })) {
      return false;
    }
    successor_id = node.id;
  }
  return std::all_of(cycle.begin(), cycle.end(), [](const SearchNode& node) {
    if (node.connection->IsLockRejected()) return false;
    const std::optional<LockWait> wait = node.connection->GetLockWait();
    return wait && wait->wait_number == node.wait.wait_number;
  });
}

}  // namespace

std::vector<LockHolderInfo> ListBlockers(PrimaryState& primary, ConnectionId connection_id,
                                         const LockWait& wait, PreparedBlockers prepared) {
  return wait.key.empty()
             ? primary.tables.ListBlockers(connection_id, wait.table_id,
                                           static_cast<uint8_t>(wait.conflicting_modes), prepared,
                                           wait.cutoff_time)
             : primary.rows.ListBlockers(connection_id, wait.key, wait.conflicting_modes, prepared);
}

Status DetectDeadlock(PrimaryState& primary, const ConnectionRegistry& connections,
                      SharedConnection& connection) {
  const ConnectionId id = connection.GetId();
  const std::vector<SearchNode> cycle =
      FindCycle(primary, connections,
                {{connections.FindConnection(id), id, *connection.GetLockWait(), kNoPredecessor}});
  if (cycle.empty()) return {};
  // Statements pass a waiting schema change, and must not fail because they did.
  const auto schema_change =
      std::ranges::find_if(cycle, &LockWait::is_schema_change, &SearchNode::wait);
  if (schema_change != cycle.end() && !cycle.back().wait.is_schema_change) {
    schema_change->connection->RequestDeadlockSearch();
    return {};
  }
  const MutexLock lock(primary.deadlock_mutex);
  if (!ConfirmCycle(primary, cycle)) return {};
  connection.EndLockWait();

  std::string detail;
  for (auto node = cycle.rbegin(); node != cycle.rend(); ++node) {
    detail +=
        fmt::format("{}Connection {} waits for a {} lock that connection {} holds.",
                    detail.empty() ? "" : "\n", node->id, node->wait.key.empty() ? "table" : "row",
                    node + 1 == cycle.rend() ? id : node[1].id);
  }
  return MakeError(StatusCode::kDeadlockDetected, "deadlock detected")
      .WithDetail(std::move(detail));
}

}  // namespace tallydb
