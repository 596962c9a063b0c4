#pragma once

#include <string_view>

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// How the session runs one kind of DDL, access control or maintenance statement.
struct SchemaCommand {
  std::string tag;
  Status (*execute)(SchemaEditor& editor, const ParseNode& statement) = nullptr;
  bool is_write = true;
  // It cannot run in a transaction block, and commits when it ends.
  bool is_nontransactional = false;
};

// Fails with kFeatureNotSupported for every other kind of statement.
Result<SchemaCommand> ClassifySchemaStatement(const ParseNode& statement);

}  // namespace tallydb::sql
