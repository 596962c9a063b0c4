#pragma once

// Before GroupFormat::kVersion4, a function index has no binding, and each session calls its
// functions with its own search path. DDL builds such an index only if that path cannot matter.

#include <span>

#include "sql/ddl/index_rebinding.h"

namespace tallydb::sql {

bool IsUnboundFunctionIndex(const Catalog& catalog, const Index& index);

// Returns a name in the functions of `index` for which search paths can select different objects.
Result<std::optional<NameReference>> FindAmbiguousName(const SchemaEditor& editor,
                                                       const Table& table, const Index& index);

// Call before a statement other than CREATE INDEX or REINDEX computes the entries of `index` for
// the rows of `table`. Fails with 55000 if another search path would select other objects.
Status CheckUnboundIndexIsUnambiguous(SchemaEditor& editor, const Table& table, const Index& index);

// Fails with 55000 if the transaction's DDL changes what some search path selects for a name in the
// functions of an unbound index with rows. No rebuild can follow it: the writers' path is unknown.
Status CheckUnboundIndexesKeepMeaning(SchemaEditor& editor);

// Rebuilds the unbound indexes that can call one of the replaced routines.
Status RebuildUnboundIndexes(SchemaEditor& editor, std::span<const ObjectId> routine_ids,
                             TableUseCheck check_table_is_unused);

Result<bool> HasRows(SchemaEditor& editor, const Table& table);

}  // namespace tallydb::sql
