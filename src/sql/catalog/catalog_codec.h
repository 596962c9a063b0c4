#pragma once

// Each CatalogObject is one row of kCatalogKeyspace.

#include <string>
#include <string_view>

#include "base/group_format.h"
#include "base/status.h"
#include "sql/catalog/catalog.h"

namespace tallydb::sql {

std::string MakeCatalogKey(ObjectId id);
Result<ObjectId> DecodeCatalogKey(std::string_view key);
// The key of a definition of `table_id` that was replaced after the log entry `last_index`.
std::string MakeTableHistoryKey(LogIndex last_index, ObjectId table_id);

// A format version byte, the variant index, and the object's fields as a CBOR map.
std::string EncodeCatalogObject(const CatalogObject& object);
// Returns the bytes that `object` adds to the catalog's size in addition to its encoding.
size_t GetUnencodedSizeBytes(const CatalogObject& object);
// Fails with kDataCorrupted, or kFeatureNotSupported for an unknown format version.
// See DatabaseDefinition::has_version1_origin.
Result<CatalogObject> DecodeCatalogObject(std::string_view bytes, bool has_version1_origin = false);
// Returns that argument for a group of `format` whose DatabaseDefinition is `database_bytes`.
Result<bool> HasVersion1Origin(std::string_view database_bytes, GroupFormat format);
// Returns whether `bytes` is a table that release 0.3.0 or later has stored. These releases replace
// the table's keyspace if ChangesStreamKey holds.
Result<bool> PreservesKeyText(std::string_view bytes);

}  // namespace tallydb::sql
