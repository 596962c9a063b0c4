#pragma once

// A replica reads the definitions of a statement's snapshot, but access control must follow the
// latest catalog.

#include <memory>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

// Returns `snapshot` with the roles, owners and grants of `latest`; the same pointer if they are
// equal.
std::shared_ptr<const Catalog> ApplyLatestAccess(std::shared_ptr<const Catalog> snapshot,
                                                 const Catalog& latest);

// Fails with 40001 if `latest` has other row security for `table`, and it can apply to the reader.
// `role_id` is kNoObjectId for an unknown reader.
Status CheckPoliciesAreUnchanged(const Table& table, ObjectId role_id, const Catalog& latest);

}  // namespace tallydb::sql
