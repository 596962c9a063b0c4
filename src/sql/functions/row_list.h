#pragma once

#include <algorithm>
#include <string>

#include "sql/functions/function.h"
#include "sql/types/row_codec.h"

namespace tallydb::sql {

// A set that is computed in advance, from an argument that is already in memory.
class RowList final : public RowGenerator {
 public:
  // `encoded_rows` holds the values of all rows, in the row encoding.
  explicit RowList(std::string encoded_rows)
      : encoded_rows_(std::move(encoded_rows)), remaining_(encoded_rows_) {}

  Result<bool> GenerateRow(EvaluationContext& /*context*/, std::span<Value> row) override {
    return std::ranges::all_of(row,
                               [this](Value& value) { return ReadRowValue(remaining_, value); });
  }

 private:
  std::string encoded_rows_;
  std::string_view remaining_;
};

using GeneratorResult = Result<std::unique_ptr<RowGenerator>>;

}  // namespace tallydb::sql
