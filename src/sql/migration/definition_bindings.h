#pragma once

// Earlier releases left some names in stored text without an OID (catalog/bound_text.h), and some
// views without the dependency on a grouped primary key. A rename or a drop then broke the
// definition, or its dump did not restore. This step binds each name to the object that it selects
// now, so no result changes.

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// A partition is converted with its partitioned table, whose expressions it must share.
bool LacksBindings(const Catalog& catalog, const CatalogObject& object);
Status AddMissingBindings(SchemaEditor& editor, ObjectId id);

}  // namespace tallydb::sql
