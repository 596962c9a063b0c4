#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sql/parser/parser.h"

namespace tallydb::sql::plpgsql {

// The parts of a body through which it can depend on catalog objects.
struct BodySummary {
  struct TypeReference {
    std::vector<std::string> names;
    bool is_row_type = false;  // %ROWTYPE instead of %TYPE.
  };

  // Its statements and expressions, and a cast for each declared type.
  std::vector<std::shared_ptr<const ParseTree>> trees;
  std::vector<TypeReference> type_references;
  bool has_dynamic_sql = false;
  bool has_exception_clause = false;
};

}  // namespace tallydb::sql::plpgsql
