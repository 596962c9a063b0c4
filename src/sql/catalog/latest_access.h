#pragma once

// A replica reads the definitions of a statement's snapshot, but access control must follow the
// latest catalog.

#include <memory>
#include <span>

#include "sql/catalog/catalog.h"
#include "sql/catalog/dropped_objects.h"

namespace tallydb::sql {

// The latest state of the objects of one snapshot.
struct LatestAccess {
  // Returns the object of `catalog`, or else its definition at its drop. Returns null if that is
  // unknown: its record has expired, or the drop has preceded GroupFormat::kVersion4.
  const CatalogObject* FindLastDefinition(ObjectId id) const;

  const Catalog* catalog = nullptr;
  DroppedObjects dropped_objects;
};

// `latest` must outlive the result, and `engine_snapshot` must be at least as new as it.
Result<LatestAccess> LoadLatestAccess(const Catalog& snapshot, const Catalog& latest,
                                      const EngineSnapshot& engine_snapshot);

// Returns `snapshot` with the roles, owners and grants of `latest`; the same pointer if they are
// equal. Except for a table, an object or column whose last definition is unknown has no grants.
std::shared_ptr<const Catalog> ApplyLatestAccess(std::shared_ptr<const Catalog> snapshot,
                                                 const LatestAccess& latest);

// Fails with 40001 if `latest` has other row security for `table`, and it can apply to the reader.
// `role_id` is kNoObjectId for an unknown reader.
Status CheckPoliciesAreUnchanged(const Table& table, ObjectId role_id, const LatestAccess& latest);

// The result of ApplyLatestAccess can permit a read that no committed catalog permits: a view can
// be masked and then granted. Each Check function fails with 40001 if the access of one of
// `role_ids` to the object differs in `latest`, and any definition differs too. They also fail if
// the object's last definition is unknown, unless role_ids[0], the current role, is a superuser.
Status CheckTableAccessIsUnchanged(const Catalog& snapshot, const LatestAccess& latest,
                                   ObjectId table_id, std::span<const ObjectId> role_ids);
Status CheckRoutineAccessIsUnchanged(const Catalog& snapshot, const LatestAccess& latest,
                                     ObjectId routine_id, std::span<const ObjectId> role_ids);

}  // namespace tallydb::sql
