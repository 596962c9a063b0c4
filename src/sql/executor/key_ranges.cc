#include "sql/executor/key_ranges.h"

#include <algorithm>

#include "sql/executor/records/memory_reservation.h"
#include "sql/executor/table_layout.h"
#include "sql/types/array.h"
#include "sql/types/comparison.h"
#include "sql/types/datetime.h"
#include "sql/types/errors.h"

namespace tallydb::sql {
namespace {

// Returns an inclusive bound for the dates or timestamps whose conversion to the type of `bound`
// lies within `bound`. Near a change of the zone's offset, it allows both offsets.
Value ConvertDateTimeBound(const Value& bound, bool is_lower, TypeId type, const TimeZone& zone) {
  if (const int sign = GetInfinitySign(bound); sign != 0) return MakeInfiniteDateTime(type, sign);
  constexpr int kSampledDayCount = 3;
  int64_t result = is_lower ? INT64_MAX : INT64_MIN;
  for (int day = -kSampledDayCount; day <= kSampledDayCount; ++day) {
    const Value sample =
        Value::MakeInteger(bound.GetType(), bound.GetInteger() + day * kMicrosecondsPerDay);
    const int64_t local_time =
        bound.GetInteger() + GetLocalTime(sample, zone).utc_offset_seconds * kMicrosecondsPerSecond;
    result = is_lower ? std::min(result, local_time) : std::max(result, local_time);
  }
  // Rounding in either direction excludes no matching date.
  return Value::MakeInteger(type, type == TypeId::kDate ? result / kMicrosecondsPerDay : result);
}

KeyRange MakeNonNullRange() {
  return {std::string(1, kNullsFirstKeyByte + 1), std::string(1, kNullsLastKeyByte)};
}

}  // namespace

KeyRange MakeLikePatternRange(std::string_view pattern) {
  const std::string prefix(pattern.substr(0, pattern.find_first_of("%_\\")));
  return {prefix, prefix + kAfterTextByte};
}

Status KeyRanges::Evaluate(Evaluator& evaluator) {
  remaining_count_ = 0;
  ASSIGN_OR_RETURN(bool can_match, EvaluateEqualities(evaluator));
  if (can_match && !path_.is_point) {
    ASSIGN_OR_RETURN(can_match, EvaluateBounds(evaluator));
  }
  if (can_match) remaining_count_ = has_array_ ? elements_.size() : 1;
  return {};
}

Result<bool> KeyRanges::EvaluateEqualities(Evaluator& evaluator) {
  prefix_.clear();
  AppendKeyspacePrefix(prefix_, keyspace_);
  has_array_ = false;
  for (size_t position = 0; position < path_.equalities.size(); ++position) {
    const KeyEquality& equality = path_.equalities[position];
    const KeyOrder order = GetKeyOrder(path_.key_columns[position]);
    if (!equality.list_values.empty()) {
      RETURN_IF_ERROR(AppendListValues(equality.list_values, order, evaluator));
      continue;
    }
    Value value;
    if (equality.kind != KeyEquality::Kind::kNull) {
      RETURN_IF_ERROR(evaluator.Evaluate(*equality.value, value));
      if (value.IsNull()) return false;
    }
    if (equality.other_value != nullptr) {
      Value other_value;
      RETURN_IF_ERROR(evaluator.Evaluate(*equality.other_value, other_value));
      if (other_value.IsNull() || CompareValues(value, other_value) != 0) return false;
    }
    if (equality.kind != KeyEquality::Kind::kAnyElement) {
      AppendKeyValue(has_array_ ? suffix_ : prefix_, value, order);
      continue;
    }
    has_array_ = true;
    elements_.clear();
    suffix_.clear();
    Value element;
    for (ElementReader reader(value); reader.ReadNext(element);) {
      if (!element.IsNull()) AppendKeyValue(elements_.emplace_back(), element, order);
      RETURN_IF_ERROR(CheckRecordPartSize(elements_.size() * sizeof(std::string)));
    }
  }
  if (!has_array_) return true;
  std::erase(elements_, "");
  std::ranges::sort(elements_);
  elements_.erase(std::unique(elements_.begin(), elements_.end()), elements_.end());
  return true;
}

Status KeyRanges::AppendListValues(const ExpressionList& values, KeyOrder order,
                                   Evaluator& evaluator) {
  const bool is_first_list = !std::exchange(has_array_, true);
  if (is_first_list) {
    elements_.assign(values.size(), {});
    suffix_.clear();
  }
  Value value;
  for (size_t index = 0; index < values.size(); ++index) {
    std::string& element = elements_[index];
    if (element.empty() && !is_first_list) continue;
    RETURN_IF_ERROR(evaluator.Evaluate(*values[index], value));
    if (value.IsNull()) {
      element.clear();
    } else {
      AppendKeyValue(element.append(suffix_), value, order);
    }
  }
  suffix_.clear();
  return {};
}

void KeyRanges::ApplyBound(const Value& value, bool is_lower, bool is_inclusive) {
  std::string key;
  AppendKeyValue(key, value, GetKeyOrder(path_.key_columns[path_.equalities.size()]));
  ApplyKeyBound(std::move(key), is_lower, is_inclusive);
}

Status KeyRanges::ApplyRowBound(const RowBound& bound, Evaluator& evaluator) {
  std::string key;
  Value value;
  for (size_t position = path_.equalities.size(); const Expression* expression : bound.values) {
    // The filter reports the error of a value, if a row reaches it.
    Value next_value;
    ASSIGN_OR_RETURN(const bool is_computed, evaluator.RunSpeculatively([&] {
      return evaluator.Evaluate(*expression, next_value);
    }));
    if (!is_computed) break;
    value = next_value;
    if (value.IsNull()) break;  // No row that equals the earlier values can match.
    AppendKeyValue(key, value, GetKeyOrder(path_.key_columns[position++]));
  }
  if (!key.empty()) ApplyKeyBound(std::move(key), bound.is_lower, /*is_inclusive=*/!value.IsNull());
  return {};
}

void KeyRanges::ApplyKeyBound(std::string key, bool is_lower, bool is_inclusive) {
  if (bounds_.begin.empty()) bounds_ = MakeNonNullRange();  // No comparison is true for NULL.
  const bool is_begin = is_lower != path_.key_columns[path_.equalities.size()].is_descending;
  if (is_begin != is_inclusive) key = MakePrefixRange(key).end;
  if (is_begin) {
    bounds_.begin = std::max(bounds_.begin, key);
  } else {
    bounds_.end = std::min(bounds_.end, key);
  }
}

Result<bool> KeyRanges::EvaluateBounds(Evaluator& evaluator) {
  bounds_.begin.clear();
  bounds_.end.clear();
  if (path_.excludes_nulls) bounds_ = MakeNonNullRange();
  Value value;
  for (const KeyBound* bound : {&path_.lower_bound, &path_.upper_bound}) {
    if (bound->value == nullptr) continue;
    RETURN_IF_ERROR(evaluator.Evaluate(*bound->value, value));
    if (value.IsNull()) return false;
    const bool is_lower = bound == &path_.lower_bound;
    if (bound->needs_conversion) {
      const int column_index = path_.key_columns[path_.equalities.size()].column_index;
      value = ConvertDateTimeBound(value, is_lower, table_.columns[column_index].type.id,
                                   evaluator.GetContext().time_zone);
    }
    ApplyBound(value, is_lower, bound->is_inclusive);
  }
  for (const RowBound& bound : path_.row_bounds) RETURN_IF_ERROR(ApplyRowBound(bound, evaluator));
  if (path_.like_pattern != nullptr) {
    RETURN_IF_ERROR(evaluator.Evaluate(*path_.like_pattern, value));
    if (value.IsNull()) return false;
    const KeyRange texts = MakeLikePatternRange(value.GetBytes());
    ApplyBound(Value::MakeText(texts.begin), /*is_lower=*/true, /*is_inclusive=*/true);
    ApplyBound(Value::MakeText(texts.end), /*is_lower=*/false, /*is_inclusive=*/false);
  }
  return bounds_.begin.empty() || bounds_.begin < bounds_.end;
}

bool KeyRanges::Advance() {
  if (remaining_count_ == 0) return false;
  --remaining_count_;
  if (has_array_) {
    const size_t index =
        path_.is_backward ? remaining_count_ : elements_.size() - 1 - remaining_count_;
    current_prefix_.assign(prefix_).append(elements_[index]).append(suffix_);
  }
  return true;
}

KeyRange KeyRanges::GetRange() const {
  if (bounds_.begin.empty()) return MakePrefixRange(GetPrefix());
  return {std::string(GetPrefix()).append(bounds_.begin),
          std::string(GetPrefix()).append(bounds_.end)};
}

void KeyRanges::Clear() {
  TrimBuffer(prefix_);
  if (has_array_) elements_ = std::vector<std::string>();
}

}  // namespace tallydb::sql
