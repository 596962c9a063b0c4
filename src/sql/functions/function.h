#pragma once

// Resolution of operators and of scalar, aggregate and set-returning functions, by PostgreSQL's
// rules. Names are lower case and have no schema. Thread-safe.

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/cast.h"
#include "sql/types/evaluation_context.h"
#include "sql/types/value.h"

namespace tallydb::sql {

using Arguments = std::span<const Value>;

// `result` must not alias an argument. It can be a view into an argument's data or context.arena.
using ScalarFunction = Status (*)(EvaluationContext& context, Arguments arguments, Value& result);

// The state of one aggregate for one group. It owns its data, so input rows and context.arena can
// be freed between calls. Default-constructed for an empty group; movable.
struct AggregateState {
  __int128 integer_sum = 0;
  int64_t row_count = 0;
  double squared_deviation_sum = 0;
  Value value;
  std::string bytes;

  size_t GetSizeBytes() const { return sizeof(*this) + bytes.capacity(); }
};

struct AggregateFunction {
  Status (*accumulate)(EvaluationContext& context, Arguments arguments,
                       AggregateState& state) = nullptr;
  // `result` can be a view into `state` or context.arena.
  Status (*finalize)(EvaluationContext& context, const AggregateState& state, TypeId result_type,
                     Value& result) = nullptr;
  // If set, undoes an earlier `accumulate` call. Requires that all summed numerics are finite and
  // have one scale. The caller must reset a state whose row_count has returned to 0.
  Status (*remove)(EvaluationContext& context, Arguments arguments,
                   AggregateState& state) = nullptr;
  // If set, the first argument reads no row, and this validates it for a group without input.
  Status (*check_direct_argument)(const Value& argument) = nullptr;
};

// The rows of one call of a set-returning function.
class RowGenerator {
 public:
  virtual ~RowGenerator() = default;
  // Fills `row`, which has one element per output column, or returns false at the end. The values
  // are valid until the next call, as long as context.arena is not rewound.
  virtual Result<bool> GenerateRow(EvaluationContext& context, std::span<Value> row) = 0;
};

// The generator copies what it needs of `arguments`.
using SetFunction = Result<std::unique_ptr<RowGenerator>> (*)(EvaluationContext& context,
                                                              Arguments arguments);

enum class FunctionKind : uint8_t { kScalar, kAggregate, kSetReturning };

struct OutputColumn {
  std::string_view name;
  TypeId type;
};

struct ResolvedFunction {
  FunctionKind kind = FunctionKind::kScalar;
  // The caller casts each argument to its type here (CastContext::kImplicit). Never kUnknown.
  std::vector<TypeId> argument_types;
  TypeId result_type = TypeId::kUnknown;  // kRecord if there are several output columns.
  Volatility volatility = Volatility::kImmutable;
  // If true and any argument is NULL, the caller must not make the call: the result is NULL, an
  // aggregate skips the row, and a set is empty.
  bool is_strict = true;
  bool compares_elements = false;  // Of its array arguments, which therefore need an ordering.

  ScalarFunction scalar = nullptr;
  AggregateFunction aggregate;
  SetFunction create_generator = nullptr;
  // Of a set-returning function. If empty, there is one column of result_type, named by its alias.
  std::vector<OutputColumn> output_columns;
  // The arguments that must have one element type, which a TypeId cannot express for a user's type.
  // An enum or record result has that type too.
  std::vector<size_t> polymorphic_argument_indexes;
  // The caller appends the OID of the first argument's type to the arguments.
  bool takes_type_oid = false;
};

// `argument_types` has kUnknown for string literals, NULL and parameters without a type. count(*)
// is "count" without arguments. CURRENT_DATE, CURRENT_TIMESTAMP, LOCALTIMESTAMP, CURRENT_USER,
// SESSION_USER, CURRENT_CATALOG and CURRENT_SCHEMA are functions with those names. Fails with
// 42883, 42725, or 0A000 for a PostgreSQL function that is not supported.
Result<ResolvedFunction> ResolveFunction(std::string_view name,
                                         std::span<const TypeId> argument_types);
// For a stored expression. Only release 0.1.0 stored untyped literals for the functions whose later
// overloads also accept them, so this selects the overload of that release.
Result<ResolvedFunction> ResolveStoredFunction(std::string_view name,
                                               std::span<const TypeId> argument_types);

// A function of the catalog that accepts the arguments of a call.
struct UserOverload {
  std::vector<TypeId> argument_types;  // kUnknown for a polymorphic parameter.
  bool precedes_builtins = false;      // In the search path.
  std::vector<size_t> domain_indexes;  // Of the parameters whose type is a domain.
};

// Returns the index of the best of `overloads`, or nothing if a built-in function `name` is better.
// Fails with 42725.
Result<std::optional<size_t>> SelectUserOverload(std::string_view name,
                                                 std::span<const TypeId> argument_types,
                                                 std::span<const UserOverload> overloads);

// `operand_types` has one element for a prefix operator and two for an infix operator. LIKE is
// "~~", as in the parse tree. For =, <>, <, <=, > and >=, the resolved argument types satisfy
// HaveSameOrdering and the function is equivalent to CompareValues.
Result<ResolvedFunction> ResolveOperator(std::string_view name,
                                         std::span<const TypeId> operand_types);

struct NamedParameter {
  std::string_view name;
  Value default_value;
};

// Returns the parameters of a function that accepts named arguments, and nothing for any other.
std::span<const NamedParameter> GetNamedParameters(std::string_view name);

// Returns true if `name` is the name of an aggregate function.
bool IsAggregateName(std::string_view name);

}  // namespace tallydb::sql
