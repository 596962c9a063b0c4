#include "backup/group_state_rows.h"

#include <thread>

#include "commit/pipeline/publisher.h"
#include "engine/mutation.h"

namespace tallydb::backup {

Result<std::map<std::string, std::string>> ReadGroupStateRows(const CommitNode& node,
                                                              const std::string& prefix) {
  const std::shared_ptr<const ReadView> view = node.GetReadView();
  if (!view) return MakeUnavailableError();
  return ReadGroupStateRows(*view->snapshot, prefix);
}

Result<std::map<std::string, std::string>> ReadGroupStateRows(const EngineSnapshot& snapshot,
                                                              const std::string& prefix) {
  const auto cursor = snapshot.OpenCursor(MakePrefixRange(prefix), ScanDirection::kForward);
  std::map<std::string, std::string> rows;
  while (true) {
    ASSIGN_OR_RETURN(const ReadOutcome outcome, cursor->Advance(ReadTier::kAllowDisk));
    if (outcome != ReadOutcome::kFound) return rows;
    rows.emplace(cursor->GetKey().substr(prefix.size()), cursor->GetValue());
  }
}

Status CommitGroupStateRow(CommitNode& node, Epoch epoch, std::string_view key,
                           std::string_view value) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(5);
  // The change stream omits only records with one row of kGroupStateKeyspace.
  std::string mutation_list;
  AppendMutation(mutation_list, {MutationType::kPut, key, value});
  ASSIGN_OR_RETURN(const LogIndex index, node.Sequence(epoch, {.mutation_list = mutation_list}));
  // A primary that cannot commit steps down.
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const std::shared_ptr<const ReadView> view = node.GetReadView();
    const CommitNodeStatus status = node.GetStatus();
    if (!view || status.role != NodeRole::kPrimary || status.epoch != epoch)
      return MakeNotPrimaryError(epoch);
    if (std::min(view->applied_index, status.applied_index) >= index) return MakeOkStatus();
  }
}

}  // namespace tallydb::backup
