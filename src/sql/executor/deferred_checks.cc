#include "sql/executor/deferred_checks.h"

#include "sql/types/row_codec.h"

namespace tallydb::sql {

bool DeferredChecks::IsDeferred(const ForeignKey& key) const {
  if (!key.is_deferrable) return false;
  const auto mode = modes_.is_deferred_by_id.find(key.id);
  return mode != modes_.is_deferred_by_id.end()
             ? mode->second
             : modes_.are_all_deferred.value_or(key.is_initially_deferred);
}

Status DeferredChecks::AddKey(const ForeignKey& key, std::span<const Value> values) {
  std::unique_ptr<RecordStore>& store = keys_[key.id];
  if (!store) store = std::make_unique<RecordStore>(environment_);
  std::string payload;
  AppendRow(payload, values);
  return store->Append({"", payload});
}

}  // namespace tallydb::sql
