#include "transaction/snapshot_difference.h"

#include <utility>

#include "transaction/engine_reads.h"
#include "transaction/prefetching_cursor.h"

namespace tallydb {

SnapshotDifference::~SnapshotDifference() {
  if (watch_) primary_.write_watches.RemoveWatch(*watch_);
}

Status SnapshotDifference::TakeOldSnapshot(StatementScope& statement) {
  // The watch lacks the commits that were sequenced before it.
  RETURN_IF_ERROR(primary_.WaitForPublication(primary_.last_sequenced_index.load()));
  RETURN_IF_ERROR(statement.Begin(StatementOptions(statement.GetOptions())));
  RETURN_IF_ERROR(statement.GetReader().TakeSnapshot());
  old_side_.snapshot = statement.GetReader().FindSnapshot()->snapshot;
  return {};
}

Status SnapshotDifference::TakeNewSnapshot() {
  ASSIGN_OR_RETURN(const auto view, primary_.GetReadView());
  new_side_.snapshot = view->snapshot;
  WriteWatches::Watch watch =
      primary_.write_watches.RemoveWatch(*std::exchange(watch_, std::nullopt));
  written_keys_ = std::move(watch.keys);
  if (written_keys_) {
    key_reader_ = ByteReader(*written_keys_);
    return {};
  }
  for (Side* side : {&old_side_, &new_side_})
    side->cursor = CreatePrefetchingCursor(side->snapshot, MakeKeyspaceRange(watch.keyspace),
                                           ScanDirection::kForward, /*sample=*/{});
  return {};
}

Status SnapshotDifference::Side::AdvanceIfConsumed() {
  if (!std::exchange(is_consumed, false)) return {};
  ASSIGN_OR_RETURN(const bool has_row, AdvanceEngineCursor(*cursor));
  is_at_end = !has_row;
  return {};
}

Status SnapshotDifference::CompareKeys(size_t key_count, Visitor visit) {
  for (; key_count > 0 && !IsAtEnd(); --key_count)
    RETURN_IF_ERROR(written_keys_ ? CompareWrittenKey(visit) : CompareScannedKey(visit));
  return {};
}

Status SnapshotDifference::CompareWrittenKey(Visitor visit) {
  old_side_.is_at_end = new_side_.is_at_end = key_reader_.IsAtEnd();
  if (IsAtEnd()) return {};
  YieldIfTimeSliceExpired();
  const std::string_view key = key_reader_.ReadLengthPrefixed();
  std::string old_value;
  std::string new_value;
  ASSIGN_OR_RETURN(const bool has_old_value, ReadEngineRow(*old_side_.snapshot, key, old_value));
  ASSIGN_OR_RETURN(const bool has_new_value, ReadEngineRow(*new_side_.snapshot, key, new_value));
  if (has_old_value && has_new_value && old_value == new_value) return {};
  if (has_old_value) RETURN_IF_ERROR(visit(key, old_value));
  return has_new_value ? visit(key, new_value) : Status();
}

Status SnapshotDifference::CompareScannedKey(Visitor visit) {
  RETURN_IF_ERROR(old_side_.AdvanceIfConsumed());
  RETURN_IF_ERROR(new_side_.AdvanceIfConsumed());
  if (IsAtEnd()) return {};
  int order = old_side_.is_at_end ? 1 : -1;
  if (!old_side_.is_at_end && !new_side_.is_at_end)
    order = old_side_.cursor->GetKey().compare(new_side_.cursor->GetKey());
  old_side_.is_consumed = order <= 0;
  new_side_.is_consumed = order >= 0;
  if (order == 0 && old_side_.cursor->GetValue() == new_side_.cursor->GetValue()) return {};
  for (const Side* side : {&old_side_, &new_side_}) {
    if (side->is_consumed) RETURN_IF_ERROR(visit(side->cursor->GetKey(), side->cursor->GetValue()));
  }
  return {};
}

}  // namespace tallydb
