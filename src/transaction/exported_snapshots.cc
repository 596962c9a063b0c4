#include "transaction/exported_snapshots.h"

#include "transaction/connection.h"
#include "transaction/node_context.h"

namespace tallydb {

std::shared_ptr<const ExportedSnapshot> ExportedSnapshots::AddSnapshot(
    const TransactionConnection& exporter, std::shared_ptr<const ReadView> view) {
  const std::lock_guard lock(mutex_);
  // With the log index in the name, equal names on two nodes denote equal rows.
  std::string name = fmt::format("{:08X}-{:08X}-{}", ToInteger(view->applied_epoch),
                                 ToInteger(view->applied_index), ++export_count_);
  std::shared_ptr<const ExportedSnapshot> snapshot(
      new ExportedSnapshot{std::move(name), std::move(view), exporter.GetEpoch()},
      [this](const ExportedSnapshot* expired) {
        const std::unique_ptr<const ExportedSnapshot> owner(expired);
        const std::lock_guard erase_lock(mutex_);
        snapshots_by_name_.erase(expired->name);
      });
  snapshots_by_name_[snapshot->name] = snapshot;
  return snapshot;
}

Result<std::shared_ptr<const ReadView>> ExportedSnapshots::FindView(
    const TransactionConnection& importer, const std::string& name) {
  std::shared_ptr<const ExportedSnapshot> snapshot;  // Its deleter takes the mutex.
  const std::lock_guard lock(mutex_);
  const auto entry = snapshots_by_name_.find(name);
  if (entry != snapshots_by_name_.end()) snapshot = entry->second.lock();
  // The row cache of a primary does not cover snapshots that precede its epoch.
  if (snapshot && snapshot->epoch == importer.GetEpoch()) return snapshot->view;
  return MakeError(StatusCode::kInvalidParameterValue, "invalid snapshot identifier: \"{}\"", name)
      .WithHint("Import a snapshot on the node that exported it, before its transaction ends.");
}

}  // namespace tallydb
