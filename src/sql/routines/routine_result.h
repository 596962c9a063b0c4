#pragma once

#include <optional>
#include <span>

#include "sql/routines/frame.h"
#include "sql/routines/stored_rows.h"

namespace tallydb::sql {

// Receives the result of one call: a value or, for a set-returning function, any number of rows.
class RoutineResult {
 public:
  // The value is copied to `arena`. If `rows` is not null, it receives the result instead, as
  // RoutineCaller::CallTableFunction describes.
  RoutineResult(const Type& type, Arena& arena, StoredRows* rows = nullptr,
                CallSite site = CallSite::kFromClause)
      : type_(type), fields_(FindFields(type)), arena_(arena), rows_(rows), site_(site) {}

  CallSite GetCallSite() const { return site_; }
  const Type& GetType() const { return type_; }
  const Value& GetValue() const { return value_; }
  // The actual type of a result that is declared as `record`.
  const Type& GetRecordType() const { return record_type_; }
  void SetRecordType(const Type& type) {
    if (fields_ == nullptr && type_.id == TypeId::kRecord) record_type_ = type;
  }

  // Converts a scalar. A record must already have the field types of the result.
  Status AddValue(Frame& frame, const TypedValue& input);
  // `value` has the type of the result.
  Status AddConvertedValue(const Value& value);
  // The same for a set that PostgreSQL stores, in which a NULL row becomes a row of NULLs.
  Status AddStoredValue(const Value& value);
  // Fails with kDatatypeMismatch unless rows with `fields` can be passed to AddQueryRow.
  // Requires CheckTypeIsCurrent for the result's type, which is that of the caller's plan.
  Status CheckRowFields(std::span<const Field> fields, std::string_view message) const;
  // Converts the values to the caller's versions of their types, with temporary data in `arena`.
  Status AddQueryRow(std::span<const Value> row, std::span<const Field> fields, Arena& arena);
  // `row` has the fields of a record result, or the one value of any other.
  Status AddRow(std::span<const Value> row);

  // Keeps a copy of `input`, which AddUnconvertedValue passes to AddValue.
  void SetUnconvertedValue(const TypedValue& input) {
    unconverted_value_ = {input.value.CopyTo(arena_), input.type};
  }
  Status AddUnconvertedValue(Frame& frame);

 private:
  const Type& type_;
  const std::vector<Field>* const fields_;
  Arena& arena_;
  StoredRows* const rows_;
  const CallSite site_;
  Value value_;
  Type record_type_{TypeId::kRecord};
  std::optional<TypedValue> unconverted_value_;
};

}  // namespace tallydb::sql
