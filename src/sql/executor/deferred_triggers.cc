#include "sql/executor/deferred_triggers.h"

#include <algorithm>

#include "base/coding.h"
#include "sql/analyzer/scope.h"
#include "sql/types/row_codec.h"
#include "sql/types/session_services.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

Status DeferredTriggers::AddEvent(const TriggerCall& call) {
  payload_.clear();
  AppendVarint(payload_, call.trigger->id);
  AppendVarint(payload_, static_cast<uint8_t>(call.event));
  AppendRow(payload_, {{call.old_row, call.new_row}});
  RETURN_IF_ERROR(events_.Append({{}, payload_}));
  TrimBuffer(payload_);
  pending_ranges_.try_emplace(call.trigger->id, PendingRange{call.table->id, event_count_})
      .first->second.end = event_count_ + 1;
  ++event_count_;
  return {};
}

std::vector<ObjectId> DeferredTriggers::ListPendingTables() const {
  std::vector<ObjectId> table_ids;
  table_ids.reserve(pending_ranges_.size());
  for (const auto& [trigger_id, range] : pending_ranges_) table_ids.push_back(range.table_id);
  return table_ids;
}

Status DeferredTriggers::FireEvents(const ExecutionEnvironment& environment,
                                    absl::FunctionRef<bool(const Trigger&)> is_selected) {
  const bool was_firing = is_firing_;
  const ScopedValue firing(is_firing_, true);
  RecordStore::GrowingReader reader(events_);
  uint64_t discarded_end = 0;
  for (uint64_t number = 0; number < event_count_ && HasPendingEvents(); ++number) {
    RETURN_IF_ERROR(environment.statement->CheckInterrupts());
    ASSIGN_OR_RETURN(const std::string_view payload, reader.ReadNextPayload());
    if (const auto range = discarded_ranges_.find(number); range != discarded_ranges_.end()) {
      discarded_end = std::max(discarded_end, range->second);
    }
    if (number >= discarded_end)
      RETURN_IF_ERROR(FireEvent(environment, number, payload, is_selected));
  }
  // A transaction that alternates writes and SET CONSTRAINTS must not read its old events again.
  if (!HasPendingEvents() && !has_savepoint_ && !was_firing) Clear();
  return {};
}

Status DeferredTriggers::FireEvent(const ExecutionEnvironment& environment, uint64_t number,
                                   std::string_view payload,
                                   absl::FunctionRef<bool(const Trigger&)> is_selected) {
  ByteReader reader(payload);
  const auto entry = pending_ranges_.find(reader.ReadVarint());
  if (entry == pending_ranges_.end() || number < entry->second.begin) return {};
  SessionServices& session = *environment.evaluation->session;
  const Table* table = session.GetCatalog().FindTable(entry->second.table_id);
  const Trigger* trigger = table != nullptr ? table->FindTrigger(entry->first) : nullptr;
  if (trigger != nullptr && !is_selected(*trigger)) return {};
  entry->second.begin = number + 1;
  if (entry->second.begin == entry->second.end) pending_ranges_.erase(entry);
  if (trigger == nullptr) return {};
  const auto event = static_cast<TriggerEvent>(reader.ReadVarint());
  Value records[2];
  RETURN_IF_ERROR(DecodeRow(reader.GetRemaining(), records).GetStatus());
  Arena arena;
  return session.GetRoutineCaller()
      .CallTrigger({table, trigger, event, records[0], records[1]}, arena)
      .GetStatus();
}

DeferredTriggers::Savepoint DeferredTriggers::CreateSavepoint() {
  has_savepoint_ = true;
  return {event_count_, pending_ranges_};
}

void DeferredTriggers::RollbackToSavepoint(const Savepoint& savepoint) {
  pending_ranges_ = savepoint.pending_ranges;
  if (savepoint.event_count < event_count_) discarded_ranges_[savepoint.event_count] = event_count_;
}

void DeferredTriggers::Clear() {
  has_savepoint_ = false;
  if (events_.IsEmpty()) return;
  events_.Clear();
  event_count_ = 0;
  pending_ranges_.clear();
  discarded_ranges_.clear();
}

}  // namespace tallydb::sql
