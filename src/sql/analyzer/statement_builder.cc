#include "sql/analyzer/statement_builder.h"

#include <algorithm>

#include "base/interrupt_scope.h"
#include "base/stack_usage.h"
#include "engine/keyspace.h"
#include "sql/analyzer/properties.h"
#include "sql/analyzer/record_comparison.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/catalog/bound_text.h"
#include "sql/catalog/trigram_operators.h"
#include "sql/evaluator/evaluator.h"
#include "sql/names/object_names.h"
#include "sql/parser/parser.h"
#include "sql/types/array.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

constexpr int kMaximumParameterCount = 65535;  // The limit of a Bind message.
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

// As in PostgreSQL, the input of an array or row checks the domains of its parts.
Status EvaluateLiteralCheck(const Expression& check) {
  Arena arena;
  Evaluator evaluator;
  evaluator.Begin({.arena = &arena}, /*parameters=*/{});
  Value result;
  return evaluator.Evaluate(check, result);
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
  if (!CanReuseForEqualOuterValues(query)) {
    for (const SlotIndex slot : std::vector(query.outer_slots)) {
      Query* invoked = FindInvokedQuery(slot);
      if (invoked == nullptr || invoked == &query) continue;
      RecordSlotUse(invoked->invocation_slot);
      invoked->counts_invocations = query.counts_invocations = true;
    }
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

TableUse& StatementBuilder::RecordTableUse(const Table& table, PrivilegeSet privileges,
                                           bool is_written) {
  std::vector<TableUse>& uses = statement_.description.tables;
  auto use =
      std::ranges::find(uses, table.id, [](const TableUse& other) { return other.table->id; });
  if (use == uses.end()) use = uses.insert(use, {&table});
  use->required_privileges |= privileges;
  use->is_written |= is_written;
  use->is_implicit = false;
  return *use;
}

void StatementBuilder::RecordImplicitTableUse(const Table& table) {
  std::vector<TableUse>& uses = statement_.description.tables;
  if (std::ranges::none_of(uses, [&](const TableUse& use) { return use.table->id == table.id; }))
    uses.push_back({.table = &table, .is_implicit = true});
}

SlotIndex StatementBuilder::AddSlot(std::string_view relation_name, std::string_view name,
                                    Type type) {
  statement_.slots.push_back({std::string(relation_name), std::string(name), type});
  return GetSlotCount() - 1;
}

SlotRange StatementBuilder::AddColumnSlots(std::string_view relation_name,
                                           std::span<const ResultColumn> columns) {
  const SlotIndex begin = GetSlotCount();
  for (const ResultColumn& column : columns) AddSlot(relation_name, column.name, column.type);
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

void StatementBuilder::RecordColumnUse(const Table& table, int column_index,
                                       PrivilegeSet privileges) {
  if (!table.has_column_grants) return;
  std::vector<PrivilegeSet>& columns =
      RecordTableUse(table, 0, /*is_written=*/false).column_privileges;
  columns.resize(table.columns.size());
  columns[column_index] |= privileges;
}

void StatementBuilder::RecordUsedColumns(const Table& table, SlotRange slots) {
  for (int index = 0; table.has_column_grants && index < slots.GetSize(); ++index)
    RecordColumnUse(table, index,
                    statement_.slots[slots.begin + index].needs_privilege ? kPrivilegeSelect : 0);
}

void StatementBuilder::FinishColumnUses() {
  for (const auto& [table, slots] : readable_rows_) RecordUsedColumns(*table, slots);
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

void StatementBuilder::RecordKeyDependence(SlotIndex slot) {
  if (FindBindings() == nullptr) return;
  bindings_->key_dependent_slots.push_back(slot);
  // A computed USING column depends on the keys that determine its ungrouped inputs.
  const std::vector<GroupKey>& keys = open_queries_.back().query->group_keys;
  for (const Source& source : statement_.sources) {
    if (!source.columns.Contains(slot)) continue;
    for (const SlotIndex input : source.merged_slots) {
      if (std::ranges::count(keys, input, &GroupKey::slot) == 0) RecordKeyDependence(input);
    }
  }
}

void StatementBuilder::RecordSourceBinding(const Table& table, SlotRange column_slots) {
  if (FindBindings() != nullptr) bindings_->sources.emplace_back(&table, column_slots);
}

void StatementBuilder::RecordBinding(int location, Oid oid) {
  if (FindBindings() != nullptr) bindings_->objects[location] = oid;
}

void StatementBuilder::RecordFunctionColumns(int location, std::span<const ResultColumn> columns) {
  if (FindBindings() == nullptr) return;
  std::vector<std::string>& names = bindings_->function_column_names[location];
  names.resize(columns.size());
  std::ranges::transform(columns, names.begin(), &ResultColumn::name);
}

void StatementBuilder::RemoveLiteralBinding(int location) {
  if (FindBindings() != nullptr) bindings_->literals.erase(location);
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

Result<Expression*> StatementBuilder::MakeParameter(int number) {
  if (number < 1 || number > kMaximumParameterCount) {
    return MakeError(StatusCode::kUndefinedParameter, "there is no parameter ${}", number);
  }
  std::vector<Type>& types = statement_.description.parameter_types;
  if (types.size() < static_cast<size_t>(number)) types.resize(number);
  field_parameter_indexes_.erase(number - 1);
  const Type type = types[number - 1];
  Expression* parameter =
      Add({.kind = ExpressionKind::kParameter, .type = type, .index = number - 1});
  ASSIGN_OR_RETURN(Expression* const check, CheckContainedDomains(*this, parameter, type));
  if (check == parameter || !has_checked_parameters_) return check;
  const bool is_pure = IsPureDomainCheck(check);
  // No Bind checks a literal, and analysis checks its elements and fields.
  statement_.description.distinguishes_literals |=
      !is_pure || HasDomainConstraints(GetCatalog(), GetBaseType(type));
  return is_pure ? check : parameter;
}

Result<ResolvedFunction> StatementBuilder::ResolveBuiltin(decltype(&ResolveFunction) resolve,
                                                          std::string_view name,
                                                          ExpressionList& arguments) {
  Result<ResolvedFunction> function = resolve(name, GetTypeIds(arguments));
  if (function.IsOk() || !GetCatalog().GetSearchPath().accepts_object_ids) return function;
  for (Expression*& argument : arguments) {
    argument = ConvertVectorToArray(argument);
    // Such as quote_literal('a'::"char").
    if (arguments.size() == 1 && argument->type.id == TypeId::kInternalChar) {
      ASSIGN_OR_RETURN(argument, Coerce(argument, {TypeId::kText}, CastContext::kImplicit));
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
  RETURN_IF_ERROR(CoerceArguments(function, operands));
  ASSIGN_OR_RETURN(operands[0], GuardRecordComparison(*this, operands[0], operands[1]));
  return Add({.kind = ExpressionKind::kCompare,
              .comparison = comparison,
              .type = kBoolType,
              .arguments = std::move(operands)});
}

Result<Expression*> StatementBuilder::MakeCall(std::string_view name,
                                               const ResolvedFunction& function,
                                               ExpressionList arguments) {
  RETURN_IF_ERROR(CoerceArguments(function, arguments));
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
  if (has_domain && !UsesVersion2Conversions()) type = MakeArrayType(domain);
  return Add({.kind = ExpressionKind::kCall,
              .is_strict = function.is_strict,
              .volatility = volatility,
              .type = type,
              .function = function.scalar,
              .arguments = std::move(arguments),
              .name = CopyText(name)});
}

bool StatementBuilder::UsesVersion2Conversions() const {
  if (stored_definition_ != nullptr)
    return stored_definition_->GetConversionRules() == ConversionRules::kVersion2;
  if (bindings_ != nullptr) bindings_->conversion_rules = conversion_rules_;
  return conversion_rules_ == ConversionRules::kVersion2;
}

Status StatementBuilder::CoerceArguments(const ResolvedFunction& function,
                                         ExpressionList& arguments) {
  if (arguments.size() > function.argument_types.size()) return {};  // They are already converted.
  const auto get_type_oid = [&] {
    return GetTypeOid(
        (arguments[0]->type.id == TypeId::kUnknown ? arguments.back() : arguments[0])->type);
  };
  const Oid type_oid = function.takes_type_oid ? get_type_oid() : 0;
  RETURN_IF_ERROR(UnifyPolymorphicArguments(*this, function, arguments));
  for (size_t index = 0; index < arguments.size(); ++index) {
    Expression*& argument = arguments[index];
    if (IsJsonType(function.result_type) && GetElementType(argument->type.id) == TypeId::kRecord) {
      ASSIGN_OR_RETURN(argument, AttachFieldNames(*this, argument));
    } else {
      ASSIGN_OR_RETURN(argument,
                       Coerce(argument, {function.argument_types[index]}, CastContext::kImplicit));
    }
  }
  if (function.compares_elements) RETURN_IF_ERROR(CheckKeysComparable(arguments));
  if (function.takes_type_oid) {
    arguments.push_back(MakeConstant(Value::MakeInteger(TypeId::kOid, type_oid)));
  }
  return {};
}

Expression* StatementBuilder::MakeCast(Expression* value, Type target, CastContext cast_context) {
  return Add({.kind = ExpressionKind::kCast,
              .cast_context = cast_context,
              .volatility = GetCastVolatility(value->type.id, target.id),
              .type = target,
              .arguments = {value},
              .location = value->location});
}

Expression* StatementBuilder::ConvertVectorToArray(Expression* value) {
  if (GetLowerBound(value->type.id) != 0) return value;
  return MakeCast(value, MakeArrayType(GetElementType(value->type)), CastContext::kExplicit);
}

Result<Expression*> StatementBuilder::CoerceParameter(const Expression& parameter,
                                                      const Type& target) {
  Type& type = statement_.description.parameter_types[parameter.index];
  if (type.id != TypeId::kUnknown && type != target) {
    return AttachLocation(
        MakeError(StatusCode::kAmbiguousParameter, "inconsistent types deduced for parameter ${}",
                  parameter.index + 1)
            .WithDetail(fmt::format("{} versus {}", FormatType(type), FormatType(target))),
        parameter.location);
  }
  type = target;
  return MakeParameter(parameter.index + 1);
}

Result<Expression*> StatementBuilder::CoerceLiteral(Expression* literal, const Type& target,
                                                    CastContext cast_context) {
  if (literal->constant.IsNull()) return MakeConstant(Value(), target);
  const auto bind_literal = [&](std::string_view text) -> Status {
    if (FindBindings() == nullptr || literal->location < 0) return {};
    const auto entry = bindings_->literals.insert({literal->location, {std::string(text), target}});
    NameBindings::Literal& binding = entry.first->second;
    if (binding.type != target) binding.type = {};
    return {};
  };
  const std::string_view text = literal->constant.GetBytes();
  if (IsOidAliasType(target.id)) {
    const Result<Oid> oid = ResolveObjectName(GetCatalog(), target.id, text);
    RETURN_IF_ERROR(AttachLocation(oid.GetStatus(), literal->location));
    RETURN_IF_ERROR(
        bind_literal(*oid >= ToInteger(kFirstUserKeyspace) ? FormatBoundReference(*oid) : text));
    return MakeConstant(Value::MakeInteger(target.id, *oid));
  }
  Expression* cast = MakeCast(literal, target, cast_context);
  if (IsOidAliasType(GetElementType(target.id))) {
    if (bindings_ == nullptr) return cast;  // Name lookup needs a session.
    return MakeUnsupportedError("an array literal of object names in a stored expression");
  }
  // A stable conversion is checked now and repeated in each execution, with the session's settings.
  EvaluationContext context = literal_context_.value_or(EvaluationContext());
  context.arena = &statement_.constants;
  // Release 0.1.0 stored a date such as '3/1/2024' as it was written, and read the month first.
  // It had no composite types. Release 0.2.0 read their fields with the session's settings.
  const bool is_stored = IsReadingStoredDefinition() && !is_row_field_;
  if (is_stored) context.styles = {};
  Value value;
  RETURN_IF_ERROR(AttachLocation(CastValue(context, literal->constant, target, cast_context, value),
                                 literal->location));
  const bool is_immutable = GetLiteralVolatility(text, target) == Volatility::kImmutable;
  const bool is_constant =
      is_immutable || (is_stored && GetLiteralVolatility(text, target, /*is_month_first=*/true) ==
                                        Volatility::kImmutable);
  // A definition stores a field such as '3/1/2024'::text as it is written, so its cast stays
  // stable.
  const bool is_unbound_field = is_row_field_ && IsCheckingDefinition() &&
                                stored_definition_ == nullptr && literal->location < 0;
  if (!is_constant && (!literal_context_ || is_unbound_field)) return cast;
  has_resolved_literals_ |= !is_constant;
  RETURN_IF_ERROR(bind_literal(is_immutable ? text : FormatValue(value, context)));
  return MakeConstant(value, target);
}

Result<Expression*> StatementBuilder::Coerce(Expression* value, Type target,
                                             CastContext cast_context) {
  if (!target.descriptor) return CoerceRepresentation(value, target, cast_context);
  RETURN_IF_ERROR(CheckStackAndInterrupts());
  if (value->type == target) return value;
  if (IsDomainType(target)) {
    // The input of a parameter applies the modifier, and never truncates as a cast does.
    if (value->kind == ExpressionKind::kParameter && value->type.id == TypeId::kUnknown) {
      const bool differs_from_literal =
          target.modifier != kNoTypeModifier && (cast_context != CastContext::kAssignment ||
                                                 GetElementType(target.id) == TypeId::kInterval);
      statement_.description.distinguishes_literals |= differs_from_literal;
      // Another reference to the parameter can have given it the base type in the meantime.
      const Type& inferred_type = statement_.description.parameter_types[value->index];
      if (differs_from_literal || inferred_type.id == TypeId::kUnknown || inferred_type == target) {
        ASSIGN_OR_RETURN(Expression* const parameter, CoerceParameter(*value, target));
        return ApplyCollation(parameter, value->collation);
      }
    }
    ASSIGN_OR_RETURN(value, Coerce(value, target.descriptor->base_type, cast_context));
    return ConvertToDomain(*this, value, target);
  }
  if (NeedsElementCoercion(*value, target) && CanCoerce(value->type, target, cast_context)) {
    return CoerceElements(*this, value, target, cast_context);
  }
  const bool is_unknown = value->type.id == TypeId::kUnknown;
  if (is_unknown && value->kind == ExpressionKind::kParameter)
    return CoerceRepresentation(value, target, cast_context);  // MakeParameter adds the checks.
  ASSIGN_OR_RETURN(value, CoerceRepresentation(value, target, cast_context));
  ASSIGN_OR_RETURN(Expression* const check, CheckContainedDomains(*this, value, target));
  // A stored literal can be older than the constraint that it violates.
  if (is_unknown && value->IsConstant() && check != value && !IsReadingStoredDefinition() &&
      IsPureDomainCheck(check))
    RETURN_IF_ERROR(EvaluateLiteralCheck(*check));
  return check;
}

Result<Expression*> StatementBuilder::CoerceRepresentation(Expression* value, const Type& target,
                                                           CastContext cast_context) {
  if (value->type.id == TypeId::kUnknown && target.id != TypeId::kUnknown) {
    const Type unmodified_target = target.descriptor ? target : Type{target.id};
    const Collation collation = value->collation;
    // The fields of an interval modifier change how its literal is read.
    const bool needs_modifier =
        target.id == TypeId::kInterval && target.modifier != kNoTypeModifier;
    if (value->kind == ExpressionKind::kParameter) {
      statement_.description.distinguishes_literals |= needs_modifier;
      ASSIGN_OR_RETURN(value, CoerceParameter(*value, unmodified_target));
    } else if (value->IsConstant()) {
      if (needs_modifier) return MakeCast(value, target, cast_context);
      ASSIGN_OR_RETURN(value, CoerceLiteral(value, unmodified_target, cast_context));
    }
    value = ApplyCollation(value, collation);
  }
  if (value->type == target) return value;
  if (value->type.id == target.id && target.modifier == kNoTypeModifier &&
      (cast_context != CastContext::kExplicit || target.id == TypeId::kRecord) &&
      !target.descriptor) {
    return value;
  }
  if (!CanCoerce(value->type, target, cast_context)) {
    return MakeError(StatusCode::kCannotCoerce, "cannot cast type {} to {}",
                     FormatTypeName(value->type), FormatTypeName(target));
  }
  // Release 0.1.0 accepted this conversion in stored expressions.
  if (Status status = CheckLowerBoundIsKept(value->type.id, target.id);
      !status.IsOk() && !GetCatalog().GetSearchPath().accepts_object_ids) {
    return status;
  }
  // Only the input of a literal depends on the fields of an interval.
  if (IsStringType(value->type.id) && target.id == TypeId::kInterval &&
      target.modifier != kNoTypeModifier && !UsesVersion2Conversions()) {
    value = MakeCast(value, {target.id}, cast_context);
  }
  return MakeCast(value, target, cast_context);
}

Result<Expression*> StatementBuilder::CoerceArgument(Expression* value, TypeId target,
                                                     std::string_view construct_name) {
  if (!CanCast(value->type.id, target, CastContext::kAssignment)) {
    return AttachLocation(
        MakeError(StatusCode::kDatatypeMismatch, "argument of {} must be type {}, not type {}",
                  construct_name, FormatType(target), FormatTypeName(value->type)),
        value->location);
  }
  return Coerce(value, {target}, CastContext::kAssignment);
}

Result<Expression*> StatementBuilder::CoerceToColumn(Expression* value, const Column& column) {
  if (!CanCoerce(value->type, column.type, CastContext::kAssignment)) {
    return AttachLocation(
        MakeError(StatusCode::kDatatypeMismatch,
                  "column \"{}\" is of type {} but expression is of type {}", column.name,
                  FormatTypeName(column.type), FormatTypeName(value->type))
            .WithHint("Add an explicit cast."),
        value->location);
  }
  return CoerceUnshared(value, column.type, CastContext::kAssignment);
}

Result<Expression*> StatementBuilder::ResolveUnknown(Expression* value) {
  if (value->type.id != TypeId::kUnknown) return value;
  return Coerce(value, {TypeId::kText}, CastContext::kImplicit);
}

Result<Expression*> StatementBuilder::ResolveUnknownField(Expression* field) {
  const std::vector<Type>& types = statement_.description.parameter_types;
  const bool infers_type = field->kind == ExpressionKind::kParameter &&
                           field->type.id == TypeId::kUnknown &&
                           types[field->index].id == TypeId::kUnknown;
  ASSIGN_OR_RETURN(Expression* const result, ResolveUnknown(field));
  if (infers_type) field_parameter_indexes_.insert(field->index);
  return result;
}

Result<Expression*> StatementBuilder::InferFieldParameters(Expression* value, const Type& target,
                                                           CastContext cast_context) {
  if (field_parameter_indexes_.empty() || value->kind != ExpressionKind::kArray ||
      value->type.id != TypeId::kRecord || IsUserDefinedType(value->type))
    return value;
  const std::vector<Field>* source_fields = FindFields(value->type);
  const std::vector<Field>* target_fields = FindFields(target);
  if (source_fields == nullptr || target_fields == nullptr ||
      source_fields->size() != target_fields->size())
    return value;
  ExpressionNode row = *value;
  std::vector<Field> fields = *source_fields;
  for (size_t index = 0; index < fields.size(); ++index) {
    Expression*& field = row.arguments[index];
    const Type& type = (*target_fields)[index].type;
    if (field->kind == ExpressionKind::kParameter &&
        field_parameter_indexes_.contains(field->index)) {
      ExpressionNode parameter = *field;
      parameter.type = statement_.description.parameter_types[field->index] = {};
      statement_.description.distinguishes_literals |= type.modifier != kNoTypeModifier;
      ASSIGN_OR_RETURN(field, Coerce(Add(std::move(parameter)), type, cast_context));
    } else {
      ASSIGN_OR_RETURN(field, InferFieldParameters(field, type, cast_context));
    }
    fields[index].type = field->type;
  }
  row.type = MakeRecordType(std::move(fields));
  return Add(std::move(row));
}

Result<Expression*> StatementBuilder::CoerceUnshared(Expression* value, const Type& target,
                                                     CastContext cast_context) {
  ASSIGN_OR_RETURN(value, InferFieldParameters(value, target, cast_context));
  return Coerce(value, target, cast_context);
}

Result<Type> StatementBuilder::CoerceToCommonType(std::span<Expression*> values,
                                                  std::string_view construct_name) {
  ASSIGN_OR_RETURN(Type type, SelectCommonValueType(values, construct_name));
  type = SelectDomainArrayType(*this, values, type);
  for (Expression*& value : values) {
    ASSIGN_OR_RETURN(value, Coerce(value, type, CastContext::kImplicit));
  }
  const auto has_first_type = [&](const Expression* value) {
    return value->type == values[0]->type;
  };
  if (!values.empty() && std::ranges::all_of(values, has_first_type)) type = values[0]->type;
  if (HasMixedRecords(values)) type.modifier = kMixedRecordModifier;
  return type;
}

}  // namespace tallydb::sql
