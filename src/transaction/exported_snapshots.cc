#include "transaction/exported_snapshots.h"

#include "transaction/connection.h"
#include "transaction/node_context.h"

namespace tallydb {

std::shared_ptr<const ExportedSnapshot> ExportedSnapshots::AddSnapshot(
    const TransactionConnection& exporter, std::shared_ptr<const ReadView> view) {
  const std::lock_guard lock(mutex_);
  if (snapshots_by_name_.size() >= cleanup_threshold_) {
    std::erase_if(snapshots_by_name_, [](const auto& entry) { return entry.second.expired(); });
    cleanup_threshold_ = 2 * snapshots_by_name_.size();
  }
  // With the log index in the name, equal names on two nodes denote equal rows.
  std::string name = fmt::format("{:08X}-{:08X}-{}", ToInteger(view->applied_epoch),
                                 ToInteger(view->applied_index), ++export_count_);
  auto snapshot = std::make_shared<const ExportedSnapshot>(
      ExportedSnapshot{std::move(name), std::move(view), exporter.GetEpoch()});
  snapshots_by_name_[snapshot->name] = snapshot;
  return snapshot;
}

Result<std::shared_ptr<const ReadView>> ExportedSnapshots::FindView(
    const TransactionConnection& importer, const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto entry = snapshots_by_name_.find(name);
  const auto snapshot = entry != snapshots_by_name_.end() ? entry->second.lock() : nullptr;
  // The row cache of a primary does not cover snapshots that precede its epoch.
  if (snapshot && snapshot->epoch == importer.GetEpoch()) return snapshot->view;
  return MakeError(StatusCode::kInvalidParameterValue, "invalid snapshot identifier: \"{}\"", name)
      .WithHint("Import a snapshot on the node that exported it, before its transaction ends.");
}

}  // namespace tallydb
