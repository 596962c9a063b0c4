#pragma once

// CREATE TABLE AS of release 0.1.0 declared a bpchar[] column as character(1)[], and stored longer
// elements in it, which a restore of its dump rejects. This step removes the length from each such
// column, and from the columns of views that select it.

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// Stays true for a column whose rows all fit, so a restarted migration scans its table again.
bool HasSingleCharacterArray(const Catalog& catalog, const CatalogObject& object);
Status WidenCharacterArrays(SchemaEditor& editor, ObjectId id);

}  // namespace tallydb::sql
