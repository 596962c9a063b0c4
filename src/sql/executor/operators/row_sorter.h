#pragma once

#include <string>

#include "sql/executor/execution.h"
#include "sql/executor/records/record_sorter.h"

namespace tallydb::sql {

// Sorts rows by node.keys, keeping node.stored_slots.
class RowSorter {
 public:
  RowSorter(const SortPlan& node, Execution& execution)
      : node_(node), execution_(execution), records_(execution.GetEnvironment()) {}

  // Sorts the remaining rows of `input`, of which at most `read_limit` will be read.
  Status Sort(Operator& input, uint64_t read_limit = UINT64_MAX);
  // Stores the next row in its slots, or returns false at the end.
  Result<bool> ReadNext();
  void Clear();

 private:
  Status AddLeadingGroups(Operator& input, uint64_t read_limit);
  Status AddRow();

  const SortPlan& node_;
  Execution& execution_;
  RecordSorter records_;
  Arena arena_;
  std::string key_;
  std::string payload_;
};

}  // namespace tallydb::sql
