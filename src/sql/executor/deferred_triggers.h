#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <string>
#include <vector>

#include "sql/evaluator/routine_caller.h"
#include "sql/executor/record_store.h"

namespace tallydb::sql {

// The events of constraint triggers that wait for the commit of a transaction or for SET
// CONSTRAINTS. They are numbered from 0, and fire in that order. Their store can spill, and only
// grows: a rollback records which numbers it has discarded.
class DeferredTriggers {
 public:
  // The events of one trigger with numbers in [begin, end) are pending.
  struct PendingRange {
    ObjectId table_id = kNoObjectId;
    uint64_t begin = 0;
    uint64_t end = 0;
  };
  struct Savepoint {
    uint64_t event_count = 0;
    std::map<ObjectId, PendingRange> pending_ranges;
  };

  // `environment` must outlive the object.
  explicit DeferredTriggers(const ExecutionEnvironment& environment) : events_(environment) {}

  Status AddEvent(const TriggerCall& call);
  bool HasPendingEvents() const { return !pending_ranges_.empty(); }
  // The stored rows depend on the columns of these tables.
  std::vector<ObjectId> ListPendingTables() const;
  // Fires the events of the selected triggers, and those that they add, in the statement of
  // `environment`. A trigger function can call this again.
  Status FireEvents(const ExecutionEnvironment& environment,
                    absl::FunctionRef<bool(const Trigger&)> is_selected);

  Savepoint CreateSavepoint();
  // Events that have fired since the savepoint are pending again.
  void RollbackToSavepoint(const Savepoint& savepoint);
  void Clear();

 private:
  Status FireEvent(const ExecutionEnvironment& environment, uint64_t number,
                   std::string_view payload, absl::FunctionRef<bool(const Trigger&)> is_selected);

  RecordStore events_;
  uint64_t event_count_ = 0;
  std::map<ObjectId, PendingRange> pending_ranges_;  // By trigger; none is empty.
  std::map<uint64_t, uint64_t> discarded_ranges_;    // From begin to end.
  bool has_savepoint_ = false;
  bool is_firing_ = false;
  std::string payload_;
};

}  // namespace tallydb::sql
