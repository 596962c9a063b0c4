#pragma once

// What the constraints of a table prove about one column, so that DDL need not read the rows.

#include <vector>

#include "engine/keyspace.h"
#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// A set of values, as ranges of their EncodePartitionKey.
class PossibleValues {
 public:
  PossibleValues() = default;
  // The ranges are half-open, and can be empty, unordered or overlapping.
  explicit PossibleValues(std::vector<KeyRange> ranges);

  bool IsEmpty() const { return ranges_.empty(); }
  bool HasNull() const;
  const std::vector<KeyRange>& GetRanges() const { return ranges_; }
  PossibleValues Complement() const;
  PossibleValues Intersect(const PossibleValues& other) const;

 private:
  std::vector<KeyRange> ranges_;  // Ascending; none is empty or adjacent to another.
};

// Returns a superset of the values that the column has in the rows of the locked `table`, according
// to its NOT NULL and validated CHECK constraints.
Result<PossibleValues> DerivePossibleValues(const SchemaEditor& editor, const Table& table,
                                            int column_index);

}  // namespace tallydb::sql
