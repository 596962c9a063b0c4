#pragma once

// Each table, sequence, role and the database definition is one row of kCatalogKeyspace.

#include <string>
#include <string_view>
#include <variant>

#include "base/status.h"
#include "sql/catalog/catalog.h"

namespace tallydb::sql {

using CatalogObject = std::variant<DatabaseDefinition, Table, Sequence, Role>;

inline constexpr ObjectId kDatabaseObjectId = 1;

void PutCatalogObject(Catalog& catalog, CatalogObject object);

std::string MakeCatalogKey(ObjectId id);
Result<ObjectId> DecodeCatalogKey(std::string_view key);
// The key of a definition of `table_id` that was replaced after the log entry `last_index`.
std::string MakeTableHistoryKey(LogIndex last_index, ObjectId table_id);

// A format version byte, the variant index, and the object's fields as a CBOR map.
std::string EncodeCatalogObject(const CatalogObject& object);
// Fails with kDataCorrupted, or kFeatureNotSupported for an unknown format version.
Result<CatalogObject> DecodeCatalogObject(std::string_view bytes);

}  // namespace tallydb::sql
