#include "sql/routines/routine_result.h"

#include <algorithm>

#include "sql/types/array.h"

namespace tallydb::sql {

Status RoutineResult::AddValue(Frame& frame, const TypedValue& input) {
  if (GetElementType(type_.id) == TypeId::kRecord && !input.value.IsNull() &&
      input.type->descriptor != type_.descriptor)
    RETURN_IF_ERROR(CheckTypeIsCurrent(*frame.GetHost().GetCatalog(), type_));
  if (type_.id == TypeId::kRecord && !input.value.IsNull()) {
    if (input.type->id != TypeId::kRecord) {
      return {StatusCode::kDatatypeMismatch,
              "cannot return non-composite value from function returning composite type"};
    }
    constexpr std::string_view kMessage =
        "returned record type does not match expected record type";
    const auto has_field_type = [](const Value& value, const Field& field) {
      return value.IsNull() || value.GetType() == field.type.id;
    };
    if (const std::vector<Field>* fields = FindFields(*input.type)) {
      const bool is_same_type =
          IsUserDefinedType(type_) && GetTypeOid(*input.type) == GetTypeOid(type_);
      if (fields != fields_ && !is_same_type) RETURN_IF_ERROR(CheckRowFields(*fields, kMessage));
      SetRecordType(*input.type);
    } else if (fields_ != nullptr &&
               !std::ranges::equal(GetElements(input.value), *fields_, has_field_type)) {
      return {StatusCode::kDatatypeMismatch, std::string(kMessage)};
    }
  }
  ASSIGN_OR_RETURN(const Value value, frame.Convert(input, type_));
  return AddStoredValue(value);
}

Status RoutineResult::AddStoredValue(const Value& value) {
  if (!value.IsNull() || rows_ == nullptr || fields_ == nullptr) return AddConvertedValue(value);
  return AddRow(std::vector<Value>(fields_->size()));
}

Status RoutineResult::AddConvertedValue(const Value& value) {
  if (rows_ == nullptr) {
    value_ = value.CopyTo(arena_);
    return {};
  }
  if (fields_ == nullptr || site_ != CallSite::kFromClause) return rows_->AppendRow({&value, 1});
  return rows_->AppendRow(value.IsNull() ? std::vector<Value>(fields_->size())
                                         : GetElements(value));
}

Status RoutineResult::AddUnconvertedValue(Frame& frame) {
  if (!unconverted_value_) return {};
  if (rows_ != nullptr || ValueConverter::IsConversionNeeded(*unconverted_value_->type, type_)) {
    return AddValue(frame, *unconverted_value_);
  }
  value_ = unconverted_value_->value;
  return {};
}

Status RoutineResult::CheckRowFields(std::span<const Field> fields,
                                     std::string_view message) const {
  if (fields_ == nullptr && type_.id == TypeId::kRecord) return {};
  const auto make_error = [&](std::string detail) {
    return Status(StatusCode::kDatatypeMismatch, std::string(message))
        .WithDetail(std::move(detail));
  };
  const size_t expected_count = fields_ != nullptr ? fields_->size() : 1;
  if (fields.size() != expected_count) {
    return make_error(
        fmt::format("Number of returned columns ({}) does not match expected column count ({}).",
                    fields.size(), expected_count));
  }
  for (size_t index = 0; index < fields.size(); ++index) {
    const Type& actual = fields[index].type;
    const Type& expected = fields_ != nullptr ? (*fields_)[index].type : type_;
    if (GetTypeOid(actual) != GetTypeOid(expected) ||
        (expected.modifier != kNoTypeModifier && expected.modifier != actual.modifier)) {
      return make_error(
          fmt::format("Returned type {} does not match expected type {} in column {}.",
                      FormatType(actual), FormatType(expected), index + 1));
    }
  }
  return {};
}

Status RoutineResult::AddQueryRow(std::span<const Value> row, std::span<const Field> fields,
                                  Arena& arena) {
  const ScopedArenaMark mark(arena);
  std::vector<Value> converted;
  for (size_t index = 0; index < fields.size(); ++index) {
    const Type& expected = fields_ != nullptr ? (*fields_)[index].type : type_;
    if (!IsUserDefinedType(expected) || fields[index].type.descriptor == expected.descriptor)
      continue;
    if (converted.empty()) converted.assign(row.begin(), row.end());
    ASSIGN_OR_RETURN(converted[index],
                     ConvertToVersion(row[index], fields[index].type, expected, arena));
  }
  return AddRow(converted.empty() ? row : converted);
}

Status RoutineResult::AddRow(std::span<const Value> row) {
  if (type_.id != TypeId::kRecord) return AddConvertedValue(row[0]);
  if (rows_ != nullptr && fields_ != nullptr && site_ == CallSite::kFromClause)
    return rows_->AppendRow(row);
  RETURN_IF_ERROR(CheckElementLimits(row));
  if (rows_ == nullptr) {
    value_ = MakeArray(TypeId::kRecord, row, arena_);
    return {};
  }
  const ScopedArenaMark mark(arena_);
  return AddConvertedValue(MakeArray(TypeId::kRecord, row, arena_));
}

}  // namespace tallydb::sql
