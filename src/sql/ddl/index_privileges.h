#pragma once

#include <map>
#include <vector>

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// The functions of an index run as the owner of its table. This check precedes a change of that
// role. It remembers the last success for each set of functions, which all partitions repeat.
class NewOwnerAccessCheck {
 public:
  // Fails with 55000 if the new owner of `table` has other policies than the old one, or lacks one
  // of its privileges where the functions can catch that error. No existing row needs to show that.
  // `new_binding` is the binding that `index` would get.
  Status CheckIndex(const SchemaEditor& editor, const Table& table, const Index& index,
                    const IndexBinding& new_binding);

 private:
  struct OwnerChange {
    std::vector<ObjectId> old_owner_ids;
    IndexBinding new_binding;

    bool operator==(const OwnerChange&) const = default;
  };

  std::map<std::vector<ObjectId>, OwnerChange> accepted_changes_;  // By the index's routines.
};

}  // namespace tallydb::sql
