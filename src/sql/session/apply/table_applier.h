#pragma once

#include <set>

#include "sql/session/apply/apply_session.h"
#include "sql/session/apply/source_change.h"

namespace tallydb::sql {

enum class ApplyMode : uint8_t {
  kExact,        // A duplicate key or a missing row is a conflict.
  kPartial,      // For CopyState::kPartial: an update of a missing row inserts it.
  kResumedCopy,  // An insert of an equal row does nothing.
};

// Why the identity columns of a change can be equal in different rows of the source.
struct IdentityLimits {
  // The identity columns that the old rows of some partition can lack.
  std::set<std::string> excluded_names;
  bool is_full_identity = false;  // The identity columns are not a key.
  // These two are the members of UnsentKey.
  std::set<std::string> unsent_key_inputs;
  bool is_key_unverified = false;
};

// Applies each change of one source table to a local table, as a statement of that table's owner.
class TableApplier {
 public:
  TableApplier(ApplySession& session, ObjectId table_id, std::vector<SourceColumn> columns,
               IdentityLimits limits = {});
  ~TableApplier();

  // Requires a transaction, which must not commit after an error, and which gets the checks of
  // deferrable keys. Replaces the omitted fields that the old row has. In kPartial, returns false
  // if a missing row has got a new identity, and change.new_row is too incomplete to insert it.
  Result<bool> ApplyChange(SourceChange& change, ApplyMode mode);

  void DiscardCompiledTable();

 private:
  class CompiledTable;

  ApplySession& session_;
  const ObjectId table_id_;
  const std::vector<SourceColumn> columns_;
  const IdentityLimits limits_;
  uint64_t locked_transaction_number_ = 0;
  std::unique_ptr<CompiledTable> compiled_table_;
};

}  // namespace tallydb::sql
