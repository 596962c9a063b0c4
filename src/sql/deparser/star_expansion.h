#pragma once

#include <string>
#include <string_view>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

// Returns the query of `view` with a column list for each star, and for each whole row of a join,
// that would select a column added since the view's creation. Columns with equal names get aliases.
Result<std::string> ExpandStarsOfWidenedTables(const Catalog& catalog, const Table& view);

// Generates distinct names that occur neither in `query` nor in the tables of `view`.
class UnusedNameGenerator {
 public:
  UnusedNameGenerator(const Catalog& catalog, const Table& view, std::string_view query)
      : catalog_(catalog), view_(view), query_(query) {}

  std::string GenerateName();

 private:
  const Catalog& catalog_;
  const Table& view_;
  const std::string_view query_;
  size_t name_count_ = 0;
};

}  // namespace tallydb::sql
