#include "sql/analyzer/statement_builder.h"

#include <algorithm>

#include "base/interrupt_scope.h"
#include "base/stack_usage.h"
#include "sql/analyzer/properties.h"
#include "sql/analyzer/record_comparison.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/catalog/trigram_operators.h"
#include "sql/parser/parser.h"

namespace tallydb::sql {
namespace {

// Upper bounds on the stack of a walk without CheckStackDepth, for each level of the tree.
constexpr size_t kExpressionFrameSizeBytes = 320;
constexpr size_t kJoinFrameSizeBytes = 768;

// Unlike ||, the operators that compare arrays convert no elements.
Status CheckArrayComparison(std::string_view name, const ExpressionList& operands) {
  const TypeId left = operands.front()->type.id;
  const TypeId right = operands.back()->type.id;
  if (name == "||" || !IsArrayType(left) || !IsArrayType(right) ||
      (GetElementType(left) == GetElementType(right) && IsComparableType(GetElementType(left)))) {
    return {};
  }
  return MakeError(StatusCode::kUndefinedFunction, "operator {} {} {} does not exist",
                   FormatType(left), name, FormatType(right))
      .WithHint("Add explicit casts to the arguments.");
}

bool IsTrigramOperator(std::string_view name, const ResolvedFunction& function) {
  return (name == "%" || name == "<->") && function.argument_types[0] == TypeId::kText;
}

Status CheckHasTrigramExtension(const Catalog& catalog, std::string_view operator_name,
                                std::span<const TypeId> operand_types) {
  if (FindTrigramExtension(catalog) != nullptr) return {};
  if (operand_types[0] == TypeId::kUnknown && operand_types[1] == TypeId::kUnknown)
    return MakeError(StatusCode::kAmbiguousFunction, "operator unknown {} unknown is not unique",
                     operator_name);
  return MakeError(StatusCode::kUndefinedFunction,
                   "operator text {} text needs the extension pg_trgm", operator_name);
}

Collation GetResultCollation(const Expression& value) {
  const TypeId type = GetElementType(value.type.id);
  if (type == TypeId::kName) return std::max(value.collation, Collation::kImplicitC);
  return IsStringType(type) || type == TypeId::kUnknown ? value.collation : Collation::kDefault;
}

}  // namespace

Status CheckStackAndInterrupts() {
  RETURN_IF_ERROR(CheckStackDepth());
  return CheckScopedInterrupts();
}

std::vector<TypeId> GetTypeIds(std::span<Expression* const> expressions) {
  std::vector<TypeId> types;
  types.reserve(expressions.size());
  for (const Expression* expression : expressions) types.push_back(expression->type.id);
  return types;
}

Status StatementBuilder::AttachLocation(Status error, int location) const {
  return AttachPosition(std::move(error), text_, location);
}

Status StatementBuilder::CheckTreeDepth() const {
  // A statement that is analyzed on a thread runs on the smaller stack of a fiber.
  constexpr size_t kMaximumWalkStackSizeBytes = 1280 << 10;
  if (walk_stack_size_bytes_ <= std::min(kMaximumWalkStackSizeBytes, GetFreeStackSizeBytes()))
    return {};
  return {StatusCode::kStatementTooComplex, "an expression or a join is nested too deeply"};
}

Query* StatementBuilder::BeginQuery() {
  Query& query = statement_.queries.emplace_back();
  query.index = static_cast<int>(statement_.queries.size()) - 1;
  open_queries_.push_back({&query, GetSlotCount()});
  if (open_queries_.size() > 1) query.invocation_slot = AddSlot("", "invocation", {TypeId::kInt8});
  return &query;
}

void StatementBuilder::EndQuery() {
  Query& query = *open_queries_.back().query;
  for (const SlotIndex slot : std::vector(query.outer_slots)) {
    Query* invoked = FindInvokedQuery(slot);
    if (invoked == nullptr || invoked == &query) continue;
    if (query.invoked_query == nullptr || query.invoked_query->index < invoked->index)
      query.invoked_query = invoked;
    if (CanReuseForEqualOuterValues(query)) continue;
    RecordSlotUse(invoked->invocation_slot);
    invoked->counts_invocations = query.counts_invocations = true;
  }
  open_queries_.pop_back();
}

void StatementBuilder::RepeatCallsForEachOuterRow(Source& source) {
  const auto add_invocation_slot = [&](SlotIndex slot) {
    Query* invoked = FindInvokedQuery(slot);
    if (invoked == nullptr) return;
    invoked->counts_invocations = true;
    source.outer_invocation_slots.push_back(invoked->invocation_slot);
  };
  for (const SetCall& call : source.calls) {
    for (const Expression* argument : call.arguments) VisitSlots(*argument, add_invocation_slot);
  }
}

Query* StatementBuilder::FindInvokedQuery(SlotIndex slot) const {
  const auto invoked = std::ranges::upper_bound(open_queries_, slot, {}, &OpenQuery::first_slot);
  if (invoked == open_queries_.begin() || invoked == open_queries_.end() ||
      slot == std::prev(invoked)->query->invocation_slot)
    return nullptr;
  return invoked->query;
}

void StatementBuilder::RecordSideEffect() {
  for (const OpenQuery& open : open_queries_) open.query->has_side_effects = true;
}

SlotIndex StatementBuilder::AddSlot(std::string_view relation_name, std::string_view name,
                                    Type type) {
  statement_.slots.push_back({std::string(relation_name), std::string(name), type});
  return GetSlotCount() - 1;
}

SlotRange StatementBuilder::AddColumnSlots(std::string_view relation_name,
                                           std::span<const ResultColumn> columns) {
  const SlotIndex begin = GetSlotCount();
  for (const ResultColumn& column : columns) {
    AddSlot(relation_name, column.name, column.type);
    if (GetFieldCollation(column.has_c_collation) == Collation::kImplicitC)
      statement_.slots.back().collation = Collation::kImplicitC;
  }
  return {begin, GetSlotCount()};
}

SlotRange StatementBuilder::AddTableSlots(std::string_view relation_name, const Table& table) {
  const SlotIndex begin = GetSlotCount();
  for (const Column& column : table.columns) {
    AddSlot(relation_name, column.name, column.type);
    if (column.has_c_collation) statement_.slots.back().collation = Collation::kImplicitC;
  }
  return {begin, GetSlotCount()};
}

void StatementBuilder::RecordSlotUse(SlotIndex slot) {
  statement_.slots[slot].needs_privilege |= !privilege_exempt_slots_.Contains(slot);
  statement_.slots[slot].is_used = true;
  for (auto open = open_queries_.rbegin(); open != open_queries_.rend() && slot < open->first_slot;
       ++open) {
    std::vector<SlotIndex>& outer_slots = open->query->outer_slots;
    if (std::ranges::find(outer_slots, slot) == outer_slots.end()) outer_slots.push_back(slot);
  }
}

Source* StatementBuilder::MakeSource(SourceKind kind, std::string_view alias) {
  return &statement_.sources.emplace_back(Source{.kind = kind, .alias = std::string(alias)});
}

Source* StatementBuilder::MakeTableSource(const Table& table, std::string_view alias) {
  Source* source = MakeSource(SourceKind::kTable, alias);
  source->table = &table;
  source->columns = AddTableSlots(alias, table);
  source->key_slot = AddSlot(alias, "key", {TypeId::kBytea});
  source->row_slot = AddSlot(alias, "row", {TypeId::kBytea});
  source->extent = {source->columns.begin, GetSlotCount()};
  return source;
}

Source* StatementBuilder::MakeJoin(SourceKind kind, Source* left, Source* right,
                                   Expression* condition) {
  if (left == nullptr || right == nullptr) return left == nullptr ? right : left;
  Source* join = MakeSource(kind, "");
  join->left = left;
  join->right = right;
  join->condition = condition;
  join->depth = std::max(left->depth, right->depth) + 1;
  walk_stack_size_bytes_ = std::max(walk_stack_size_bytes_, join->depth * kJoinFrameSizeBytes);
  join->extent = {std::min(left->extent.begin, right->extent.begin),
                  std::max(left->extent.end, right->extent.end)};
  return join;
}

Expression* StatementBuilder::ReplaceArguments(Expression* expression, ExpressionList arguments) {
  if (arguments == expression->arguments) return expression;
  ExpressionNode copy = *expression;
  copy.arguments = std::move(arguments);
  Add(std::move(copy));
  statement_.expressions.back().collation = expression->collation;  // It was fixed by analysis.
  return &statement_.expressions.back();
}

Expression* StatementBuilder::ApplyCollation(Expression* value, Collation collation) {
  if (value->collation == collation) return value;
  // The collation of an operation also applies to its input, so its result needs another node.
  if (!value->arguments.empty()) value = MakeCast(value, value->type, CastContext::kExplicit);
  ExpressionNode& copy = statement_.expressions.emplace_back(*value);
  copy.collation = collation;
  return &copy;
}

Collation StatementBuilder::DeriveCollation(std::span<Expression* const> arguments) const {
  Collation collation = default_collation_;
  for (const Expression* argument : arguments)
    collation = std::max(collation, GetResultCollation(*argument));
  return collation;
}

void StatementBuilder::InheritCollation(SlotIndex slot, const Expression& value) {
  if (HasOnlyAsciiLetters(GetResultCollation(value)))
    statement_.slots[slot].collation = Collation::kImplicitC;
}

void StatementBuilder::SetLocation(Expression* expression, int location) {
  ExpressionNode& newest = statement_.expressions.back();
  if (expression == &newest && newest.location < 0) newest.location = location;
}

Expression* StatementBuilder::Add(ExpressionNode expression) {
  statement_.calls_volatile_function |= expression.subquery == nullptr && !CanRepeat(&expression);
  statement_.calls_locking_function |=
      expression.kind == ExpressionKind::kCall && expression.name.starts_with("pg_advisory_");
  if (expression.IsBuiltinCall("pg_export_snapshot"))
    statement_.needs_snapshot = statement_.exports_snapshot = true;
  expression.node_count = 1;
  expression.depth = 1;
  expression.security_level = std::max<int>(expression.security_level, security_level_);
  expression.collation = std::max(expression.collation, DeriveCollation(expression.arguments));
  for (const Expression* argument : expression.arguments) {
    expression.volatility = std::max(expression.volatility, argument->volatility);
    expression.node_count += argument->node_count;
    expression.depth = std::max(expression.depth, argument->depth + 1);
  }
  walk_stack_size_bytes_ =
      std::max(walk_stack_size_bytes_, expression.depth * kExpressionFrameSizeBytes);
  return &statement_.expressions.emplace_back(std::move(expression));
}

Expression* StatementBuilder::MakeExpression(ExpressionKind kind, Type type,
                                             ExpressionList arguments) {
  return Add({.kind = kind, .type = type, .arguments = std::move(arguments)});
}

Expression* StatementBuilder::MarkSynthesized(Expression* value) {
  ExpressionNode& copy = statement_.expressions.emplace_back(*value);
  copy.is_synthesized = true;
  return &copy;
}

Result<Expression*> StatementBuilder::MakeFieldSelection(Expression* record,
                                                         std::string_view field_name) {
  ASSIGN_OR_RETURN(const std::vector<Field>* fields, GetRecordFields(record->type));
  const auto field = std::ranges::find(*fields, field_name, &Field::name);
  if (field == fields->end()) {
    return MakeError(StatusCode::kUndefinedColumn, "column \"{}\" not found in data type {}",
                     field_name, FormatType(record->type));
  }
  return SelectField(*this, record, field - fields->begin());
}

Expression* StatementBuilder::MakeConstant(const Value& value, Type type) {
  return Add({.type = type, .constant = value.CopyTo(statement_.constants)});
}

Expression* StatementBuilder::MakeSlot(SlotIndex slot) {
  if (Expression* definition = statement_.slots[slot].definition) {
    statement_.slots[slot].is_used = true;
    VisitSlots(*definition, [&](SlotIndex input) { RecordSlotUse(input); });
    return definition;
  }
  RecordSlotUse(slot);
  return Add({.kind = ExpressionKind::kSlot,
              .collation = statement_.slots[slot].collation,
              .type = statement_.slots[slot].type,
              .index = slot});
}

Expression* StatementBuilder::CombineConditions(ExpressionKind kind, ExpressionList operands) {
  std::erase(operands, nullptr);
  if (operands.size() <= 1) return operands.empty() ? nullptr : operands[0];
  return MakeExpression(kind, kBoolType, std::move(operands));
}

Result<ResolvedFunction> StatementBuilder::ResolveBuiltin(decltype(&ResolveFunction) resolve,
                                                          std::string_view name,
                                                          ExpressionList& arguments) {
  Result<ResolvedFunction> function = resolve(name, GetTypeIds(arguments));
  if (function.IsOk() || !GetCatalog().GetSearchPath().accepts_object_ids) return function;
  for (Expression*& argument : arguments) {
    argument = coercer_.ConvertVectorToArray(argument);
    // Such as quote_literal('a'::"char").
    if (arguments.size() == 1 && argument->type.id == TypeId::kInternalChar) {
      ASSIGN_OR_RETURN(argument,
                       coercer_.Coerce(argument, {TypeId::kText}, CastContext::kImplicit));
    }
  }
  return resolve(name, GetTypeIds(arguments));
}

Result<Expression*> StatementBuilder::MakeOperator(std::string_view name, ExpressionList operands) {
  ASSIGN_OR_RETURN(const ResolvedFunction function,
                   ResolveBuiltin(ResolveOperator, name, operands));
  if (IsTrigramOperator(name, function))
    RETURN_IF_ERROR(CheckHasTrigramExtension(GetCatalog(), name, GetTypeIds(operands)));
  // A stored expression has no text. Release 0.1.0 accepted such comparisons in it.
  if (!text_.empty()) RETURN_IF_ERROR(CheckArrayComparison(name, operands));
  const Comparison comparison = FindComparison(name);
  // CompareValues would not convert a negative integer to an xid.
  if (comparison == Comparison::kNone ||
      (function.argument_types[0] == TypeId::kXid && function.argument_types[1] == TypeId::kInt4))
    return MakeCall(name, function, std::move(operands));
  for (size_t index = 0; index < operands.size(); ++index) {
    const TypeId source = operands[index]->type.id;
    const TypeId target = function.argument_types[index];
    if (source == target || (source != TypeId::kDate && source != TypeId::kTimestamp)) continue;
    operands[index] = MakeCast(operands[index], {target}, CastContext::kImplicit);
    statement_.expressions.back().is_compared_datetime = true;
    statement_.expressions.back().is_synthesized = true;
  }
  RETURN_IF_ERROR(coercer_.CoerceArguments(function, operands));
  ASSIGN_OR_RETURN(operands[0], GuardRecordComparison(*this, operands[0], operands[1]));
  return Add({.kind = ExpressionKind::kCompare,
              .comparison = comparison,
              .type = kBoolType,
              .arguments = std::move(operands)});
}

Result<Expression*> StatementBuilder::MakeCall(std::string_view name,
                                               const ResolvedFunction& function,
                                               ExpressionList arguments) {
  RETURN_IF_ERROR(coercer_.CoerceArguments(function, arguments));
  if (function.volatility == Volatility::kVolatile) RecordSideEffect();
  Volatility volatility = function.volatility;
  // PostgreSQL inlines `text || anynonarray`, which is then as stable as its cast.
  if (name == "||" && IsCheckingDefinition() &&
      std::ranges::all_of(arguments, [](const Expression* argument) {
        return GetCastVolatility(argument->type.id, TypeId::kText) == Volatility::kImmutable;
      })) {
    volatility = Volatility::kImmutable;
  }

  Type type = GetCallResultType(function, arguments);
  const Type domain = FindCommonElementDomain(function, arguments);
  const bool has_domain = domain.id != TypeId::kUnknown && type.id == MakeArrayType(domain.id);
  if (has_domain && !coercer_.UsesVersion2Conversions()) type = MakeArrayType(domain);
  return Add({.kind = ExpressionKind::kCall,
              .is_strict = function.is_strict,
              .volatility = volatility,
              .type = type,
              .function = function.scalar,
              .arguments = std::move(arguments),
              .name = CopyText(name)});
}

Expression* StatementBuilder::MakeCast(Expression* value, Type target, CastContext cast_context) {
  return Add({.kind = ExpressionKind::kCast,
              .cast_context = cast_context,
              .volatility = GetCastVolatility(value->type.id, target.id),
              .type = target,
              .arguments = {value},
              .location = value->location});
}

}  // namespace tallydb::sql
