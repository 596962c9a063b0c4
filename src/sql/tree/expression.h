#pragma once

// Typed expressions. An execution has one array of values, its slots. Every column of every FROM
// item, aggregate result and query output of a statement has its own slot, so a reference to an
// outer query or to the other side of a join is an ordinary slot reference.

#include <absl/functional/function_ref.h>

#include <string_view>
#include <vector>

#include "sql/functions/function.h"

namespace tallydb::sql {

struct Query;
struct RoutineCall;

using SlotIndex = int;

// The slots [begin, end).
struct SlotRange {
  SlotIndex begin = 0;
  SlotIndex end = 0;

  int GetSize() const { return end - begin; }
  bool Contains(SlotIndex slot) const { return slot >= begin && slot < end; }
};

enum class Comparison : uint8_t {
  kNone,
  kEqual,
  kNotEqual,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual
};

// The comments list the arguments.
enum class ExpressionKind : uint8_t {
  kConstant,
  kParameter,
  kSlot,
  kCall,            // Those of `function`.
  kCompare,         // left, right
  kCast,            // value
  kAnd,             // Any number.
  kOr,              // Any number.
  kNot,             // value
  kIsNull,          // value
  kIsTrue,          // value
  kIsDistinct,      // left, right
  kCase,            // condition, result, ..., else result
  kCoalesce,        // Any number.
  kExtremum,        // Any number: GREATEST if `comparison` is kGreater, else LEAST.
  kArray,           // The elements of an array or record.
  kSubscript,       // array, subscript
  kAnyElement,      // left, array; combined by `comparison` or else by `function`.
  kAllElements,     // The same.
  kLet,             // operand, body. Evaluates the operand once.
  kOperand,         // The operand of the innermost kLet.
  kScalarSubquery,  //
  kExistsSubquery,  //
  kArraySubquery,   //
  kAnySubquery,     // A condition on the output slots of the subquery.
  kCached,          // A value that is the same throughout an execution; `index` names its cache.
};

struct ExpressionNode;

// A node is owned by its AnalyzedStatement and can be shared between parents and clauses, so it is
// immutable. A rewrite copies it to an ExpressionNode and passes that to StatementBuilder::Add.
using Expression = const ExpressionNode;

struct ExpressionNode {
  ExpressionKind kind = ExpressionKind::kConstant;
  Comparison comparison = Comparison::kNone;
  CastContext cast_context = CastContext::kImplicit;
  bool is_strict = true;
  Volatility volatility = Volatility::kImmutable;  // Of the subtree; see properties.h.
  Collation collation = Collation::kDefault;
  Type type;
  int index = 0;  // Of the slot, the parameter (from 0), the cache or the subquery output.
  Value constant;
  ScalarFunction function = nullptr;
  const RoutineCall* routine = nullptr;  // Replaces `function` in a kCall.
  std::vector<Expression*> arguments;
  Query* subquery = nullptr;
  std::string_view name;  // Of the function or operator.
  int location = -1;      // Byte offset in the statement text, for errors.
  size_t node_count = 1;  // Of the subtree, counting a shared node once per parent.
  int depth = 1;          // Of the subtree.
  // Grows with each enclosing policy or security barrier. A condition that could reveal a row must
  // follow the conditions of higher levels.
  uint16_t security_level = 0;
  // In a policy or the condition of a written barrier view: a slot of the row that it can hide.
  int guarded_slot = -1;
  // It is a part of the expansion of NULLIF or the like, which PostgreSQL has as one node.
  bool is_synthesized = false;
  // Of a kCast that a comparison has applied to a date or timestamp; see CastComparedDateTime.
  bool is_compared_datetime = false;
  bool is_using_column = false;  // Of the kCast of UsingConversion::kCast.

  bool IsConstant() const { return kind == ExpressionKind::kConstant; }
  // A routine can have the name of any built-in function or operator.
  bool IsBuiltinCall(std::string_view builtin_name) const {
    return kind == ExpressionKind::kCall && routine == nullptr && name == builtin_name;
  }
  bool IsSlot(SlotIndex slot) const { return kind == ExpressionKind::kSlot && index == slot; }
};

using ExpressionList = std::vector<Expression*>;
// The members of a query or plan node that point to expressions. A member can be null.
using ExpressionReferences = std::vector<Expression**>;

// Returns kNone if `operator_name` is not one of the six comparison operators.
Comparison FindComparison(std::string_view operator_name);
std::string_view GetComparisonName(Comparison comparison);
// Returns the comparison that gives the same result with its operands exchanged.
Comparison CommuteComparison(Comparison comparison);

// `order` is a result of CompareValues.
constexpr bool SatisfiesComparison(Comparison comparison, int order) {
  switch (comparison) {
    case Comparison::kEqual:
      return order == 0;
    case Comparison::kNotEqual:
      return order != 0;
    case Comparison::kLess:
      return order < 0;
    case Comparison::kLessOrEqual:
      return order <= 0;
    case Comparison::kGreater:
      return order > 0;
    case Comparison::kGreaterOrEqual:
      return order >= 0;
    case Comparison::kNone:
      break;
  }
  return false;
}

// Returns true if both values have the same type and representation, unlike 1.0 and 1.00.
bool AreConstantsIdentical(const Value& left, const Value& right);
// As AreExpressionsEqual, but ignores the arguments.
bool AreNodesEqual(const Expression& left, const Expression& right);
// Returns true if the two trees have the same structure.
bool AreExpressionsEqual(const Expression& left, const Expression& right);

// Visits each slot that `expression` reads and does not compute itself, possibly several times.
void VisitSlots(const Expression& expression, absl::FunctionRef<void(SlotIndex)> visit);
bool ReadsSlotIn(const Expression& expression, SlotRange range);
bool ReadsOnlySlotsIn(const Expression& expression, SlotRange range);
bool ContainsSubquery(const Expression& expression);

// Appends the operands of the top-level AND of `condition`, which can be null, to `conjuncts`.
void AppendConjuncts(Expression* condition, ExpressionList& conjuncts);

// Returns true if the conversion from `source` to `target` changes only the name of the type.
bool IsRelabeling(TypeId source, TypeId target);

// Removes the casts that change neither equality nor order, such as varchar to text.
Expression* StripOrderPreservingCasts(Expression* expression);

}  // namespace tallydb::sql
