#include <functional>

#include "sql/functions/registry.h"
#include "sql/types/comparison.h"

namespace tallydb::sql {
namespace {

using enum TypeId;

template <typename Relation>
void RegisterRelation(FunctionRegistry& registry, std::string_view name) {
  const auto compare_integers = [](int64_t left, int64_t right) { return Relation()(left, right); };
  const auto compare_values = [](const Value& left, const Value& right) {
    return Relation()(CompareValues(left, right), 0);
  };
  for (const TypeId left : {kInt2, kInt4, kInt8}) {
    for (const TypeId right : {kInt2, kInt4, kInt8}) {
      registry.Add<kBool>(name, {left, right}, compare_integers);
    }
  }
  for (const TypeId type : {kBool, kInternalChar, kOid, kDate, kTime, kTimestamp, kTimestampTz}) {
    registry.Add<kBool>(name, {type, type}, compare_integers);
  }
  for (const TypeId type : {kFloat4, kFloat8, kNumeric, kText, kBpchar, kName, kBytea, kUuid, kLsn,
                            kInterval, kInet, kBit, kVarbit, kJsonb, kRecord, kEnum, kAnyArray}) {
    registry.Add<kBool>(name, {type, type}, compare_values);
  }
  if (name == "=" || name == "<>") {
    registry.Add<kBool>(name, {kXid, kXid}, compare_integers);
    registry.Add<kBool>(name, {kXid, kInt4}, [](int64_t left, int64_t right) {
      return Relation()(left, static_cast<uint32_t>(right));
    });
  }
  for (const auto& [first, second] : {std::pair(kFloat4, kFloat8), std::pair(kName, kText)}) {
    registry.Add<kBool>(name, {first, second}, compare_values);
    registry.Add<kBool>(name, {second, first}, compare_values);
  }
}

int64_t CountNulls(Arguments values) { return std::ranges::count_if(values, &Value::IsNull); }

}  // namespace

void RegisterComparisonFunctions(FunctionRegistry& registry) {
  RegisterRelation<std::equal_to<>>(registry, "=");
  RegisterRelation<std::not_equal_to<>>(registry, "<>");
  RegisterRelation<std::less<>>(registry, "<");
  RegisterRelation<std::less_equal<>>(registry, "<=");
  RegisterRelation<std::greater<>>(registry, ">");
  RegisterRelation<std::greater_equal<>>(registry, ">=");
  registry.Add<kInt4>("num_nulls", {kAny}, [](Arguments values) { return CountNulls(values); })
      .MarkVariadic()
      .AcceptNulls();
  registry
      .Add<kInt4>("num_nonnulls", {kAny},
                  [](Arguments values) { return std::ssize(values) - CountNulls(values); })
      .MarkVariadic()
      .AcceptNulls();
}

}  // namespace tallydb::sql
