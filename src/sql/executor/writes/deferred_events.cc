#include "sql/executor/writes/deferred_events.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/coding.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

Status DeferredEvents::AddEvent(const Handler& handler, std::string_view payload) {
  record_.clear();
  AppendVarint(record_, handler.id);
  AppendVarint(record_, handler.table_id);
  AppendVarint(record_, static_cast<uint8_t>(handler.foreign_key_event));
  record_ += payload;
  const EventLocation location{event_count_, events_.GetEndPosition()};
  RETURN_IF_ERROR(events_.Append({{}, record_}));
  TrimBuffer(record_);
  const PendingRange new_range{.begin = event_count_, .first_event = location};
  pending_ranges_.try_emplace(handler, new_range).first->second.end = event_count_ + 1;
  ++event_count_;
  return {};
}

bool DeferredEvents::HasPendingEvents() const {
  return !pending_ranges_.empty() || !std::ranges::all_of(batches_, std::ranges::empty);
}

std::vector<DeferredEvents::Handler> DeferredEvents::ListPendingHandlers() const {
  PendingRanges ranges = pending_ranges_;
  for (const PendingRanges& batch : batches_) ranges.insert(batch.begin(), batch.end());
  for (const Handler& handler : running_handlers_) ranges.try_emplace(handler);
  std::vector<Handler> handlers;
  handlers.reserve(ranges.size());
  for (const auto& [handler, range] : ranges) handlers.push_back(handler);
  return handlers;
}

Status DeferredEvents::RunEvents(StatementScope& statement,
                                 absl::FunctionRef<bool(const Handler&)> is_selected,
                                 EventRunner run_event) {
  while (true) {
    PendingRanges batch;
    for (auto entry = pending_ranges_.begin(); entry != pending_ranges_.end();) {
      const auto current = entry++;
      if (is_selected(current->first)) batch.insert(pending_ranges_.extract(current));
    }
    if (batch.empty()) break;
    RETURN_IF_ERROR(RunBatch(statement, std::move(batch), run_event));
  }
  if (pending_ranges_.empty() && batches_.empty() && !has_savepoint_) Clear();
  return {};
}

Status DeferredEvents::RunBatch(StatementScope& statement, PendingRanges batch,
                                EventRunner run_event) {
  // No discarded range contains the first event of a pending range.
  EventLocation start{event_count_, events_.GetEndPosition()};
  for (const auto& [handler, range] : batch) {
    if (range.first_event.number < start.number) start = range.first_event;
  }
  batches_.push_back(std::move(batch));
  const absl::Cleanup remove_batch = [&] { batches_.pop_back(); };
  RecordStore::GrowingReader records(events_, start.position);
  uint64_t discarded_end = 0;
  for (uint64_t number = start.number; number < event_count_ && !batches_.back().empty();
       ++number) {
    RETURN_IF_ERROR(statement.CheckInterrupts());
    ASSIGN_OR_RETURN(const std::string_view record, records.ReadNextPayload());
    if (const auto range = discarded_ranges_.find(number); range != discarded_ranges_.end()) {
      discarded_end = std::max(discarded_end, range->second);
    }
    if (number < discarded_end) continue;
    ByteReader reader(record);
    const Handler handler{static_cast<ObjectId>(reader.ReadVarint()),
                          static_cast<ObjectId>(reader.ReadVarint()),
                          static_cast<CommandKind>(reader.ReadVarint())};
    PendingRanges& ranges = batches_.back();
    const auto entry = ranges.find(handler);
    if (entry == ranges.end() || number < entry->second.begin) continue;
    entry->second.begin = number + 1;
    if (entry->second.begin == entry->second.end) ranges.erase(entry);
    running_handlers_.push_back(handler);
    const absl::Cleanup remove_handler = [&] { running_handlers_.pop_back(); };
    RETURN_IF_ERROR(run_event(handler, reader.GetRemaining()));
  }
  return {};
}

DeferredEvents::Savepoint DeferredEvents::CreateSavepoint() {
  has_savepoint_ = true;
  return {event_count_, pending_ranges_, batches_};
}

void DeferredEvents::RollbackToSavepoint(const Savepoint& savepoint) {
  CHECK(batches_.size() == savepoint.batches.size(),
        "savepoint belongs to another event: batch_count={}, savepoint_batch_count={}",
        batches_.size(), savepoint.batches.size());
  pending_ranges_ = savepoint.pending_ranges;
  batches_ = savepoint.batches;
  if (savepoint.event_count < event_count_) discarded_ranges_[savepoint.event_count] = event_count_;
}

void DeferredEvents::Clear() {
  has_savepoint_ = false;
  if (events_.IsEmpty()) return;
  events_.Clear();
  event_count_ = 0;
  pending_ranges_.clear();
  discarded_ranges_.clear();
}

}  // namespace tallydb::sql
