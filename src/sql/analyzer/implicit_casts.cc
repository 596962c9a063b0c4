#include "sql/analyzer/implicit_casts.h"

#include <algorithm>

#include "sql/types/user_type.h"

namespace tallydb::sql {
namespace {

// Returns true if the parameter `index` of the built-in `call` accepts any type, and so a domain.
bool IsPolymorphicParameter(const Expression& call, size_t index) {
  std::vector<TypeId> types = GetTypeIds(call.arguments);
  if (IsArrayType(types[index])) return true;
  if (call.name == "||") return !IsStringType(types[index]);
  if (types.size() > 1 && types.back() == TypeId::kOid) {
    const auto function = ResolveFunction(call.name, std::span(types).first(types.size() - 1));
    if (function.IsOk() && function->takes_type_oid) return true;
  }
  // No parameter of a specific type accepts a record.
  types[index] = TypeId::kRecord;
  return ResolveFunction(call.name, types).IsOk();
}

// Returns the type to which PostgreSQL converts the argument `index` of `node`.
Type GetOperandType(const Expression& node, size_t index) {
  using enum ExpressionKind;
  const Type& type = node.arguments[index]->type;
  if (node.kind == kCast && !node.type.descriptor) {
    const bool has_two_steps = !node.is_synthesized && node.type.modifier != kNoTypeModifier &&
                               (IsStringType(node.type.id) || node.type.id == TypeId::kNumeric) &&
                               type.id != TypeId::kUnknown &&
                               (type.id != node.type.id || IsDomainType(type));
    return has_two_steps ? Type{node.type.id} : type;
  }
  if (!IsDomainType(type)) return type;
  bool reads_base_type = false;
  if (node.routine != nullptr) {
    const std::vector<Type>& parameter_types = node.routine->parameter_types;
    reads_base_type = index < parameter_types.size() && parameter_types[index] != type;
  } else if (node.kind == kCall) {
    reads_base_type = !IsPolymorphicParameter(node, index);
  } else if (node.kind == kCase || node.kind == kCoalesce || node.kind == kExtremum) {
    reads_base_type = node.type != type;
  } else {
    reads_base_type = node.kind == kCompare || node.kind == kIsDistinct ||
                      node.kind == kAnyElement || node.kind == kAllElements ||
                      node.kind == kSubscript;
  }
  if (!reads_base_type) return type;
  return GetBaseType(type).descriptor ? GetBaseType(type) : Type{type.id};
}

}  // namespace

Expression* ImplicitCastInserter::InsertCasts(Expression* node) {
  if (node->arguments.empty()) return node;
  if (const auto known = results_.find(node); known != results_.end()) return known->second;
  for (Expression* argument : node->arguments) InsertCasts(argument);
  return CastArguments(node);
}

// Its stack frame is larger than CheckTreeDepth assumes, so the recursion must not include it.
[[gnu::noinline]] Expression* ImplicitCastInserter::CastArguments(Expression* node) {
  ExpressionList arguments = node->arguments;
  for (size_t index = 0; index < arguments.size(); ++index) {
    Expression*& argument = arguments[index];
    argument = InsertCasts(argument);
    if (const Type type = GetOperandType(*node, index); type != argument->type)
      argument = builder_.MakeCast(argument, type, node->cast_context);
  }
  Expression* result = builder_.ReplaceArguments(node, std::move(arguments));
  results_[node] = result;
  return result;
}

}  // namespace tallydb::sql
