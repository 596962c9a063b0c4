#pragma once

// A replica reads the definitions of a statement's snapshot, but access control must follow the
// latest catalog.

#include <memory>
#include <span>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

// Returns `snapshot` with the roles, owners and grants of `latest`; the same pointer if they are
// equal.
std::shared_ptr<const Catalog> ApplyLatestAccess(std::shared_ptr<const Catalog> snapshot,
                                                 const Catalog& latest);

// Fails with 40001 if `latest` has other row security for `table`, and it can apply to the reader.
// `role_id` is kNoObjectId for an unknown reader.
Status CheckPoliciesAreUnchanged(const Table& table, ObjectId role_id, const Catalog& latest);

// The result of ApplyLatestAccess can permit a read that no committed catalog permits: a view can
// be masked and then granted. These two fail with 40001 if the access of one of `role_ids` to the
// object differs in `latest`, and any definition differs too.
Status CheckTableAccessIsUnchanged(const Catalog& snapshot, const Catalog& latest,
                                   ObjectId table_id, std::span<const ObjectId> role_ids);
Status CheckRoutineAccessIsUnchanged(const Catalog& snapshot, const Catalog& latest,
                                     ObjectId routine_id, std::span<const ObjectId> role_ids);

}  // namespace tallydb::sql
