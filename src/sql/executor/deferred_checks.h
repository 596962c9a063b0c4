#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>

#include "sql/catalog/schema_objects.h"
#include "sql/executor/execution_environment.h"
#include "sql/executor/record_store.h"
#include "sql/types/value.h"

namespace tallydb::sql {

// The keys that violated a deferred foreign key at the end of a statement. A key that passed then
// needs no entry: its parent is locked, and a later change of this transaction is checked itself.
// The second check reads the current rows, so an entry of a rolled-back statement is harmless.
class DeferredChecks {
 public:
  // The effect of SET CONSTRAINTS.
  struct Modes {
    std::optional<bool> are_all_deferred;
    std::map<ObjectId, bool> is_deferred_by_id;
  };
  // By constraint id. The payload of a record is the encoded key.
  using KeysByConstraint = std::map<ObjectId, std::unique_ptr<RecordStore>>;

  // `environment` must outlive the object.
  explicit DeferredChecks(const ExecutionEnvironment& environment) : environment_(environment) {}

  Modes& GetModes() { return modes_; }
  bool IsDeferred(const ForeignKey& key) const;

  Status AddKey(const ForeignKey& key, std::span<const Value> values);
  const KeysByConstraint& GetKeys() const { return keys_; }

  void Clear() {
    if (modes_.are_all_deferred || !modes_.is_deferred_by_id.empty()) modes_ = {};
    if (!keys_.empty()) keys_.clear();
  }

 private:
  const ExecutionEnvironment& environment_;
  Modes modes_;
  KeysByConstraint keys_;
};

}  // namespace tallydb::sql
