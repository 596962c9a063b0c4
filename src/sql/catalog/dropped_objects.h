#pragma once

// The last definitions of dropped objects and columns. A replica's older snapshot still has those
// objects, and applies the access that they had when they were dropped; see latest_access.h.

#include <map>
#include <memory>
#include <set>

#include "base/clock.h"
#include "sql/catalog/catalog.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

inline constexpr auto kDroppedObjectRetention = std::chrono::days(7);

struct DroppedObjectId {
  ObjectId object_id = kNoObjectId;
  uint16_t column_number = 0;  // The column's index plus 1, or 0 for the whole object.

  auto operator<=>(const DroppedObjectId&) const = default;
};

// The definition of a column is a Table that has only that column.
using DroppedObjects = std::map<DroppedObjectId, std::shared_ptr<const CatalogObject>>;

// Only its session, on a primary, can use such an object, so its drop has no record.
bool IsTemporaryObject(const Catalog& catalog, const CatalogObject& object);

// Returns true if ATTACH PARTITION has changed the column indexes between two definitions of a
// table. A rewrite in between hides that.
bool HasRenumberedColumns(const Table& old_table, const Table& new_table);

// Adds `old_object` if `new_object` is null, and otherwise the columns that `new_object` has lost.
void CollectDroppedObjects(const std::shared_ptr<const CatalogObject>& old_object,
                           const CatalogObject* new_object, DroppedObjects& objects);

// Stores `objects`, and deletes some records that are older than kDroppedObjectRetention. Waits for
// no other transaction.
Status WriteDroppedObjects(StatementScope& statement, const DroppedObjects& objects, WallTime now);

// Returns the newest record of each of `ids` that has one.
Result<DroppedObjects> ReadDroppedObjects(const EngineSnapshot& snapshot,
                                          std::set<DroppedObjectId> ids);

}  // namespace tallydb::sql
