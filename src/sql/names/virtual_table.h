#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "engine/keyspace.h"
#include "sql/types/evaluation_context.h"
#include "sql/types/value.h"

namespace tallydb::sql {

// A read-only table whose rows are computed when a statement reads it.
struct VirtualTable {
  struct Column {
    std::string name;
    Type type;
  };
  // Copies the row, which has one value for each column.
  using RowConsumer = absl::FunctionRef<Status(std::span<const Value>)>;

  std::string name;
  std::vector<Column> columns;
  // If not negative, a condition `column = value` on this column is passed to produce_rows.
  int lookup_column_index = -1;
  // `lookup_value` is NULL without such a condition. Rows that do not match it may be omitted.
  std::function<Status(EvaluationContext& context, const Value& lookup_value, RowConsumer consume)>
      produce_rows;
  // If set, replaces produce_rows for a large table whose lookup column is text. It produces some
  // of the first rows whose value is in `remaining`, and removes their part from that range.
  Status (*produce_page)(EvaluationContext& context, KeyRange& remaining,
                         RowConsumer consume) = nullptr;
};

}  // namespace tallydb::sql
