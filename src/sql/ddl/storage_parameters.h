#pragma once

#include <string>
#include <vector>

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// Each applies the `options` of WITH, SET or RESET to `parameters`, a list of "name=value". Only
// row_locking and security_invoker have an effect. PostgreSQL's parameters that tune its heap,
// B-trees and autovacuum are validated and kept, so that a schema can be exported again.
Status SetStorageParameters(RelationKind kind, ParseNodeList options,
                            std::vector<std::string>& parameters);
Status ResetStorageParameters(ParseNodeList options, std::vector<std::string>& parameters);

RowLocking GetRowLocking(const std::vector<std::string>& parameters);

}  // namespace tallydb::sql
