#pragma once

// The functions of an index run as the owner of its table. These checks precede a change of that
// role or of those functions. `new_binding` is the binding that `index` would get.

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// Fails with 55000 if the new owner of `table` has other policies than the old one, or lacks one of
// its privileges where the functions can catch that error. No existing row needs to show that.
Status CheckNewOwnerKeepsAccess(const SchemaEditor& editor, const Table& table, const Index& index,
                                const IndexBinding& new_binding);

// Fails with 42501 if the session's role would gain the privileges of the owner of `table` through
// an index that an earlier release can have copied from another role's table.
Status CheckCanRedefineIndex(const SchemaEditor& editor, const Table& table, const Index& index,
                             const IndexBinding& new_binding);

// Calls CheckCanRedefineIndex for each index to which the transaction adds code through the
// constraint of a domain. That changes no key, and so causes no rebuild.
Status CheckCanChangeIndexDomains(const SchemaEditor& editor);

}  // namespace tallydb::sql
