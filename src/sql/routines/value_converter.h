#pragma once

// Conversions between types that are known only when a routine runs.

#include <memory>
#include <span>
#include <vector>

#include "sql/routines/routine_host.h"
#include "sql/tree/query.h"
#include "sql/types/type_versions.h"

namespace tallydb::sql {

// Returns the built-in type `id` without a modifier.
const Type& GetPlainType(TypeId id);

// Points to its type, because copying a composite Type changes a count that all threads share.
struct TypedValue {
  Value value;
  const Type* type = &GetPlainType(TypeId::kUnknown);
  bool is_literal = false;  // Text that is read with the modifier of its target.
};

inline TypedValue MakeTypedText(std::string_view text) {
  return {Value::MakeText(text), &GetPlainType(TypeId::kText)};
}

// Returns a type for a record whose fields are unknown. They get empty names, and the types of
// their values.
Type InferRecordType(const Value& record);

// Returns the version of `type` in `catalog`, or nullopt if that is `type` itself or has been
// dropped.
std::optional<Type> FindOtherVersion(const Catalog& catalog, const Type& type);
// Fails unless a value of `type` has the same meaning in `catalog`.
Status CheckTypeIsCurrent(const Catalog& catalog, const Type& type);

// Converts as a PL/pgSQL assignment does: by an assignment cast if there is one, otherwise through
// the text form, and rows field by field. A result can be a view into the input or the arena.
class ValueConverter {
 public:
  explicit ValueConverter(Arena& arena) : arena_(arena) {}

  static bool IsConversionNeeded(const Type& source, const Type& target) {
    return source.id != target.id || source.descriptor != target.descriptor ||
           (target.modifier != kNoTypeModifier && target.modifier != source.modifier);
  }

  Result<Value> Convert(RoutineHost& host, const TypedValue& input, const Type& target) {
    if (!IsConversionNeeded(*input.type, target)) return input.value;
    return ConvertToOtherType(host, input, target);
  }
  // Returns a record of type `target`, whose fields are known. Missing values become NULL, and
  // surplus ones are ignored.
  Result<Value> ConvertRow(RoutineHost& host, std::span<const Value> row,
                           std::span<const Field> fields, const Type& target);
  // Checks the constraints of `type` if it is a domain. `value` has its base type.
  Status CheckDomain(RoutineHost& host, const Value& value, const Type& type);
  // Calls CheckDomain for the fields or elements of `value`, at every level.
  Status CheckNestedDomains(RoutineHost& host, const Value& value, const Type& type);

 private:
  struct DomainCheck {
    Oid domain_oid = 0;
    std::shared_ptr<const Catalog> catalog;
    AnalyzedStatement statement;
    Expression* expression = nullptr;  // Converts parameter 0 from the base type.
  };

  Result<Value> ConvertToOtherType(RoutineHost& host, const TypedValue& input, const Type& target);
  // Neither type is a domain, and `value` is not NULL.
  Result<Value> ConvertBaseValue(RoutineHost& host, const Value& value, const Type& source,
                                 const Type& target, bool is_literal);

  Arena& arena_;
  std::vector<std::unique_ptr<DomainCheck>> domain_checks_;
};

}  // namespace tallydb::sql
