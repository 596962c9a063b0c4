#include "transaction/snapshot_difference.h"

#include <utility>

#include "transaction/engine_reads.h"
#include "transaction/prefetching_cursor.h"

namespace tallydb {
namespace {

std::unique_ptr<EngineCursor> OpenKeyspaceCursor(
    const std::shared_ptr<const EngineSnapshot>& snapshot, KeyspaceId keyspace) {
  return CreatePrefetchingCursor(snapshot, MakeKeyspaceRange(keyspace), ScanDirection::kForward,
                                 /*sample=*/{});
}

}  // namespace

SnapshotDifference::SnapshotDifference(const std::shared_ptr<const EngineSnapshot>& old_snapshot,
                                       const std::shared_ptr<const EngineSnapshot>& new_snapshot,
                                       KeyspaceId keyspace)
    : old_side_{OpenKeyspaceCursor(old_snapshot, keyspace)},
      new_side_{OpenKeyspaceCursor(new_snapshot, keyspace)} {}

Status SnapshotDifference::Side::AdvanceIfConsumed() {
  if (!std::exchange(is_consumed, false)) return {};
  ASSIGN_OR_RETURN(const bool has_row, AdvanceEngineCursor(*cursor));
  is_at_end = !has_row;
  return {};
}

Status SnapshotDifference::CompareKeys(size_t key_count, Visitor visit) {
  for (; key_count > 0; --key_count) {
    RETURN_IF_ERROR(old_side_.AdvanceIfConsumed());
    RETURN_IF_ERROR(new_side_.AdvanceIfConsumed());
    if (IsAtEnd()) break;
    int order = old_side_.is_at_end ? 1 : -1;
    if (!old_side_.is_at_end && !new_side_.is_at_end)
      order = old_side_.cursor->GetKey().compare(new_side_.cursor->GetKey());
    old_side_.is_consumed = order <= 0;
    new_side_.is_consumed = order >= 0;
    if (order == 0 && old_side_.cursor->GetValue() == new_side_.cursor->GetValue()) continue;
    for (const Side* side : {&old_side_, &new_side_}) {
      if (side->is_consumed)
        RETURN_IF_ERROR(visit(side->cursor->GetKey(), side->cursor->GetValue()));
    }
  }
  return {};
}

}  // namespace tallydb
