#pragma once

#include <string>
#include <vector>

#include "sql/catalog/schema_objects.h"
#include "sql/types/type.h"
#include "transaction/types.h"

namespace tallydb::sql {

enum class CommandKind : uint8_t { kSelect, kInsert, kUpdate, kDelete, kMerge, kExplain, kCall };

struct RoutineCall;

struct ResultColumn {
  std::string name;
  Type type;
  ObjectId table_id = kNoObjectId;  // Set, with column_number, for a plain table column.
  int16_t column_number = 0;
  bool has_c_collation = false;  // Set for a field, and for the result of a whole statement.
};

inline ResultColumn DescribeField(const Field& field) {
  return {.name = field.name, .type = field.type, .has_c_collation = field.has_c_collation};
}

// A table that the session locks against DDL, and checks the privileges of, before each execution.
struct TableUse {
  const Table* table = nullptr;
  PrivilegeSet required_privileges = 0;
  bool is_written = false;  // The statement can write its rows.
  bool has_row_locks = false;
  // Only foreign key queries use the table. They lock it when they run.
  bool is_implicit = false;
  // By column, then for all system columns: what can replace table privileges. If empty, none can.
  std::vector<PrivilegeSet> column_privileges;

  TableLockMode GetLockMode() const {
    if (is_written) return TableLockMode::kRowExclusive;
    return has_row_locks ? TableLockMode::kRowShare : TableLockMode::kAccessShare;
  }
};

// What a session needs to know about a statement without executing it.
struct StatementDescription {
  CommandKind command = CommandKind::kSelect;
  bool returns_rows = false;
  // The name for a read-only error, such as "UPDATE" or "SELECT FOR UPDATE"; empty if the
  // statement neither writes nor locks rows.
  std::string write_command_name;
  // True if a constant in place of a parameter could give a better plan, as with a partial index.
  bool prefers_constants = false;
  // True if a literal in place of a parameter could have another value, as for `interval day`.
  bool distinguishes_literals = false;
  // True if a constant, such as 'today', was read in the context of the compiling session.
  bool has_context_literals = false;
  // An error if a result is an array whose lower bound is 0 in PostgreSQL. Only a client may read
  // it.
  Status lower_bound_status;
  std::vector<Type> parameter_types;
  std::vector<ResultColumn> result_columns;
  const RoutineCall* procedure_call = nullptr;  // Of kCall.
  // One element per table, in the order of their first use, in which PostgreSQL locks them too.
  std::vector<TableUse> tables;
  // The objects that define the composite types and enums in the signatures of called routines.
  std::vector<ObjectId> routine_type_ids;
};

}  // namespace tallydb::sql
