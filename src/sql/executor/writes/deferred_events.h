#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <string>
#include <vector>

#include "sql/executor/records/record_store.h"
#include "sql/tree/statement_description.h"

namespace tallydb::sql {

// The queue of a transaction's deferred events. They are numbered from 0, and run in that order.
// Their store can spill, and only grows: a rollback records which numbers it has discarded.
class DeferredEvents {
 public:
  // A constraint trigger, a deferrable index, or one ReferentialTrigger of a foreign key.
  struct Handler {
    ObjectId id = kNoObjectId;
    ObjectId table_id = kNoObjectId;                       // The written table.
    CommandKind foreign_key_event = CommandKind::kSelect;  // kSelect for a constraint trigger.

    bool IsForeignKey() const { return foreign_key_event != CommandKind::kSelect; }
    auto operator<=>(const Handler&) const = default;
  };
  struct EventLocation {
    uint64_t number = 0;
    RecordStore::Position position;
  };
  // The events of one handler with numbers in [begin, end) are pending.
  struct PendingRange {
    uint64_t begin = 0;
    uint64_t end = 0;
    EventLocation first_event;  // Of the initial `begin`.
  };
  using PendingRanges = std::map<Handler, PendingRange>;  // No range is empty.
  struct Savepoint {
    uint64_t event_count = 0;
    PendingRanges pending_ranges;
    std::vector<PendingRanges> batches;
  };
  using EventRunner = absl::FunctionRef<Status(const Handler&, std::string_view payload)>;

  // `environment` must outlive the object.
  explicit DeferredEvents(const ExecutionEnvironment& environment) : events_(environment) {}

  Status AddEvent(const Handler& handler, std::string_view payload);
  uint64_t GetEventCount() const { return event_count_; }
  // The pending events include those that a running RunEvents has selected but not started.
  bool HasPendingEvents() const;
  // Also includes the handlers of the running events.
  std::vector<Handler> ListPendingHandlers() const;
  // Runs the events of the selected handlers, and those that they add. `run_event` can call this
  // again; as in PostgreSQL, that call omits the events that an outer call has selected.
  Status RunEvents(StatementScope& statement, absl::FunctionRef<bool(const Handler&)> is_selected,
                   EventRunner run_event);

  Savepoint CreateSavepoint();
  // Events that have run since the savepoint are pending again.
  void RollbackToSavepoint(const Savepoint& savepoint);
  void Clear();

 private:
  Status RunBatch(StatementScope& statement, PendingRanges batch, EventRunner run_event);

  RecordStore events_;
  uint64_t event_count_ = 0;
  PendingRanges pending_ranges_;                   // The events that belong to no batch.
  std::vector<PendingRanges> batches_;             // The remaining events of each running RunBatch.
  std::map<uint64_t, uint64_t> discarded_ranges_;  // From begin to end.
  std::vector<Handler> running_handlers_;          // The innermost is last.
  bool has_savepoint_ = false;
  std::string record_;
};

}  // namespace tallydb::sql
