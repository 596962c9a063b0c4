#pragma once

// The changes that an applier accepts, whatever the protocol of their source.

#include <string>
#include <vector>

#include "transaction/writes/change_list.h"

namespace tallydb::sql {

struct SourceColumn {
  bool operator==(const SourceColumn&) const = default;

  std::string name;
  bool is_identity = false;  // Each old row has its value.
};

struct SourceField {
  std::string_view text;
  bool is_null = false;
  bool is_omitted = false;    // Implies is_unchanged. `text` is empty.
  bool is_unchanged = false;  // The source has reported that an update has not changed it.
};

// The rows are parallel to the columns.
struct SourceChange {
  ChangeType type = ChangeType::kInsert;
  std::vector<SourceField>
      old_row;  // Empty for an insert, and for an update that keeps the identity.
  std::vector<SourceField> new_row;  // Empty for a delete.
};

}  // namespace tallydb::sql
