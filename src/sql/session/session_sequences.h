#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "base/prefetch_list.h"
#include "sql/catalog/schema_objects.h"
#include "sql/types/session_services.h"
#include "transaction/types.h"

namespace tallydb::sql {

class SessionContext;

// The sequence functions of one session, with their locks and privilege checks, and the values
// that currval and lastval return. SessionServices describes the methods.
class SessionSequences {
 public:
  explicit SessionSequences(SessionContext& context) : context_(context) {}

  // The role needs one of `privileges`, if there are any.
  Result<int64_t> AdvanceSequence(Oid sequence_id, PrivilegeSet privileges);
  Result<SessionServices::SequenceState> ReadSequence(Oid sequence_id, bool accepts_usage);
  Result<int64_t> GetCurrentValue(std::optional<Oid> sequence_id);
  Status SetValue(Oid sequence_id, int64_t value, bool is_called);
  void DiscardValues();
  void ListHotMemory(PrefetchList& list) const {
    if (!current_values_.empty()) list.AddObject(&*current_values_.begin());
  }

 private:
  // A read-only transaction can change a temporary sequence.
  Status CheckWritable(Oid sequence_id, std::string_view function_name) const;
  // Locks the sequence against DDL. The role needs one of `privileges`, if there are any.
  Result<const Sequence*> OpenSequence(Oid sequence_id, PrivilegeSet privileges,
                                       TableLockMode mode = TableLockMode::kRowExclusive);

  SessionContext& context_;
  absl::flat_hash_map<ObjectId, int64_t> current_values_;
  std::optional<ObjectId> last_sequence_id_;
};

}  // namespace tallydb::sql
