#pragma once

#include <string>
#include <vector>

#include "engine/keyspace.h"
#include "sql/evaluator/evaluator.h"
#include "sql/planner/plan.h"
#include "sql/types/key_codec.h"

namespace tallydb::sql {

// Greater than any byte of valid UTF-8.
inline constexpr char kAfterTextByte = '\xF8';

// Returns a range that contains every text that matches the LIKE pattern `pattern`.
KeyRange MakeLikePatternRange(std::string_view pattern);

// The key ranges of an access path for the current slots and parameters, in scan order.
class KeyRanges {
 public:
  // `path` and `table` outlive this object's use.
  KeyRanges(const AccessPath& path, const Table& table)
      : path_(path), table_(table), keyspace_(path.GetKeyspace(table)) {}

  // Evaluates the conditions of the path, and moves before the first range.
  Status Evaluate(Evaluator& evaluator);
  // Returns false after the last range.
  bool Advance();
  // The encoded equality columns of the current range: the whole key for a point path.
  std::string_view GetPrefix() const { return has_array_ ? current_prefix_ : prefix_; }
  KeyRange GetRange() const;
  void Clear();

 private:
  // Each returns false if no row can match.
  Result<bool> EvaluateEqualities(Evaluator& evaluator);
  Result<bool> EvaluateBounds(Evaluator& evaluator);
  // Extends each of elements_ by suffix_ and its value. A key with a NULL becomes empty.
  Status AppendListValues(const ExpressionList& values, KeyOrder order, Evaluator& evaluator);
  void ApplyBound(const Value& value, bool is_lower, bool is_inclusive);
  Status ApplyRowBound(const RowBound& bound, Evaluator& evaluator);
  void ApplyKeyBound(std::string key, bool is_lower, bool is_inclusive);

  const AccessPath& path_;
  const Table& table_;
  const KeyspaceId keyspace_;
  // With an array, each prefix is prefix_, one of elements_, and suffix_.
  std::string prefix_;
  std::vector<std::string> elements_;
  std::string suffix_;
  std::string current_prefix_;
  bool has_array_ = false;
  size_t remaining_count_ = 0;
  KeyRange bounds_;  // Appended to the prefix; empty without a bound.
};

}  // namespace tallydb::sql
