#include "sql/executor/deferred_events.h"

#include <algorithm>

#include "base/coding.h"
#include "sql/analyzer/scope.h"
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

std::vector<DeferredEvents::Handler> DeferredEvents::ListPendingHandlers() const {
  std::vector<Handler> handlers;
  handlers.reserve(pending_ranges_.size());
  for (const auto& [handler, range] : pending_ranges_) handlers.push_back(handler);
  return handlers;
}

Status DeferredEvents::RunEvents(
    StatementScope& statement, absl::FunctionRef<bool(const Handler&)> is_selected,
    absl::FunctionRef<Status(const Handler&, std::string_view payload)> run_event) {
  const bool was_running = is_running_;
  const ScopedValue running(is_running_, true);
  // No discarded range contains the first event of a pending range.
  EventLocation start{event_count_, events_.GetEndPosition()};
  for (const auto& [handler, range] : pending_ranges_) {
    if (range.first_event.number < start.number && is_selected(handler)) start = range.first_event;
  }
  RecordStore::GrowingReader records(events_, start.position);
  uint64_t discarded_end = 0;
  uint64_t batch_end = start.number;
  std::vector<Handler> skipped_handlers;  // Sorted.
  for (uint64_t number = start.number; number < event_count_ && HasPendingEvents(); ++number) {
    RETURN_IF_ERROR(statement.CheckInterrupts());
    if (number == batch_end) {
      // As in PostgreSQL, `run_event` cannot deselect an event that was queued before its batch.
      batch_end = event_count_;
      skipped_handlers.clear();
      for (const auto& [handler, range] : pending_ranges_) {
        if (!is_selected(handler)) skipped_handlers.push_back(handler);
      }
    }
    ASSIGN_OR_RETURN(const std::string_view record, records.ReadNextPayload());
    if (const auto range = discarded_ranges_.find(number); range != discarded_ranges_.end()) {
      discarded_end = std::max(discarded_end, range->second);
    }
    if (number < discarded_end) continue;
    ByteReader reader(record);
    const Handler handler{static_cast<ObjectId>(reader.ReadVarint()),
                          static_cast<ObjectId>(reader.ReadVarint()),
                          static_cast<CommandKind>(reader.ReadVarint())};
    const auto entry = pending_ranges_.find(handler);
    if (entry == pending_ranges_.end() || number < entry->second.begin ||
        std::ranges::binary_search(skipped_handlers, handler))
      continue;
    entry->second.begin = number + 1;
    if (entry->second.begin == entry->second.end) pending_ranges_.erase(entry);
    RETURN_IF_ERROR(run_event(handler, reader.GetRemaining()));
  }
  if (!HasPendingEvents() && !has_savepoint_ && !was_running) Clear();
  return {};
}

DeferredEvents::Savepoint DeferredEvents::CreateSavepoint() {
  has_savepoint_ = true;
  return {event_count_, pending_ranges_};
}

void DeferredEvents::RollbackToSavepoint(const Savepoint& savepoint) {
  pending_ranges_ = savepoint.pending_ranges;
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
