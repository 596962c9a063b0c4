#include "sql/analyzer/function_inlining.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/properties.h"
#include "sql/analyzer/routine_calls.h"
#include "sql/analyzer/variable_references.h"

namespace tallydb::sql {
namespace {

// Resolves the parameters of a SQL function to `arguments`.
class ArgumentResolver final : public VariableResolver {
 public:
  ArgumentResolver(const Routine& routine, const ExpressionList& arguments)
      : routine_(routine), arguments_(arguments) {}

  NameConflictRule GetConflictRule() const override { return NameConflictRule::kUseColumn; }
  TransitionTrigger GetTransitionTrigger() const override { return {}; }
  bool PropagatesCollations() const override { return routine_.PropagatesCollations(); }

  Result<Expression*> ResolveName(StatementBuilder& builder,
                                  std::span<const std::string_view> names) override {
    if (names.size() > 1 && names[0] == routine_.name && FindArgumentIndex(names[1]))
      names = names.subspan(1);
    const std::optional<size_t> index = FindArgumentIndex(names[0]);
    if (!index || names.size() > 2) return nullptr;
    if (names.size() == 1) return arguments_[*index];
    if (names[1] == "*" || arguments_[*index]->type.id != TypeId::kRecord) return nullptr;
    return builder.MakeFieldSelection(arguments_[*index], names[1]);
  }

 private:
  std::optional<size_t> FindArgumentIndex(std::string_view name) const {
    size_t index = 0;
    for (const RoutineParameter& parameter : routine_.parameters) {
      if (!parameter.IsInput()) continue;
      if (name == parameter.name || name == fmt::format("${}", index + 1)) return index;
      ++index;
    }
    return std::nullopt;
  }

  const Routine& routine_;
  const ExpressionList& arguments_;
};

// Returns null unless `tree` is SELECT with one output and no other clause.
const ParseNode* FindOnlyOutput(const ParseTree& tree) {
  if (tree.GetStatementCount() != 1 ||
      tree.GetStatement(0).node_case != PG_QUERY__NODE__NODE_SELECT_STMT)
    return nullptr;
  const PgQuery__SelectStmt& select = *tree.GetStatement(0).select_stmt;
  const bool has_other_clause = select.n_from_clause > 0 || select.n_distinct_clause > 0 ||
                                select.n_group_clause > 0 || select.n_window_clause > 0 ||
                                select.n_sort_clause > 0 || select.n_locking_clause > 0 ||
                                select.into_clause != nullptr || select.where_clause != nullptr ||
                                select.having_clause != nullptr || select.limit_offset != nullptr ||
                                select.limit_count != nullptr || select.with_clause != nullptr;
  if (has_other_clause || select.n_target_list != 1) return nullptr;
  return select.target_list[0]->res_target->val;
}

// Returns null after an error, which the call itself reports if it is evaluated.
Expression* AnalyzeInlinedBody(StatementBuilder& builder, const RoutineCall& call,
                               const ParseNode& output, ArgumentResolver& resolver) {
  const std::string_view outer_text = builder.ExchangeText({});
  const absl::Cleanup restore_text = [&] { builder.ExchangeText(outer_text); };
  const ScopedValue field_collations(builder.GetUsesFieldCollations(),
                                     resolver.PropagatesCollations());
  Scope scope{.builder = builder, .variables = &resolver};
  Result<Expression*> body =
      AnalyzeExpression(scope, output, {.name = "an inlined function", .allows_subqueries = false});
  if (body.IsOk()) body = builder.GetCoercer().ResolveUnknown(*body);
  if (!body.IsOk()) return nullptr;
  const TypeId result_type = GetElementType(call.result_type.id);
  const bool is_converted_row = IsRowConstructor(**body) && !IsUserDefinedType((*body)->type) &&
                                IsUserDefinedType(call.result_type);
  if (result_type == TypeId::kVoid || (result_type == TypeId::kRecord && !is_converted_row))
    return (*body)->type == call.result_type ? *body : nullptr;
  body = builder.GetCoercer().Coerce(*body, call.result_type, CastContext::kAssignment);
  return body.IsOk() ? *body : nullptr;
}

bool IsStrictExpression(const Expression* expression) {
  const ExpressionKind kind = expression->kind;
  return (expression->IsConstant() || kind == ExpressionKind::kSlot ||
          kind == ExpressionKind::kCompare || kind == ExpressionKind::kCast ||
          kind == ExpressionKind::kNot ||
          (kind == ExpressionKind::kCall && expression->is_strict)) &&
         std::ranges::all_of(expression->arguments, IsStrictExpression);
}

bool ContainsRoutineCall(const Expression* expression) {
  return expression->routine != nullptr ||
         std::ranges::any_of(expression->arguments, ContainsRoutineCall);
}

// Returns how often the analysis of `output` contains each of the slots `placeholders`, or nothing
// after an error. Each is made volatile, because only then do BETWEEN and IN copy every operand.
std::optional<std::vector<int>> CountOccurrences(StatementBuilder& builder, const RoutineCall& call,
                                                 const ParseNode& output,
                                                 const ExpressionList& placeholders) {
  ExpressionList arguments;
  for (const Expression* placeholder : placeholders) {
    ExpressionNode argument = *placeholder;
    argument.volatility = Volatility::kVolatile;
    arguments.push_back(builder.Add(std::move(argument)));
  }
  ArgumentResolver resolver(*call.routine, arguments);
  const Expression* body = AnalyzeInlinedBody(builder, call, output, resolver);
  if (body == nullptr || !builder.CheckTreeDepth().IsOk()) return std::nullopt;
  std::vector<int> counts(placeholders.size());
  VisitSlots(*body, [&](SlotIndex slot) { ++counts.at(slot - placeholders[0]->index); });
  return counts;
}

bool HasVolatileInput(const AggregateCall& call) {
  return !std::ranges::all_of(call.arguments, CanRepeat) ||
         (call.filter != nullptr && !CanRepeat(call.filter)) ||
         !std::ranges::all_of(call.order, CanRepeat, &SortKey::value);
}

// Returns true if `slot` has the result of an aggregate or window call with a volatile input.
bool IsVolatileAggregateSlot(const Query& query, SlotIndex slot) {
  const auto matches = [&](const AggregateCall& call) {
    return call.result_slot == slot && HasVolatileInput(call);
  };
  return std::ranges::any_of(query.aggregates, matches) ||
         std::ranges::any_of(query.window_calls, matches, &WindowCall::call);
}

// Returns true if `argument` reads a call of `query` that PostgreSQL does not repeat by inlining.
bool ReadsUnrepeatableCall(const Query& query, const Expression& argument) {
  bool is_found = std::ranges::any_of(query.set_calls, [&](const SetCall& call) {
    return (call.routine != nullptr || !CanRepeatCall(call)) && ReadsSlotIn(argument, call.slots);
  });
  VisitSlots(argument, [&](SlotIndex slot) { is_found |= IsVolatileAggregateSlot(query, slot); });
  return is_found;
}

// Applies the conditions of PostgreSQL to `output`, with placeholders for the arguments of `call`.
bool CanInlineBody(const Expression& call, const ParseNode& output, const Query* query) {
  // Approximates PostgreSQL's limit of ten operators. A routine costs 100 there.
  constexpr size_t kMaximumRepeatedNodeCount = 21;
  const Routine& routine = *call.routine->routine;
  AnalyzedStatement statement;
  StatementBuilder builder(statement, call.routine->catalog.get(), {});
  ExpressionList placeholders;
  for (const Expression* argument : call.arguments)
    placeholders.push_back(builder.MakeSlot(builder.AddSlot("", "argument", argument->type)));
  ArgumentResolver resolver(routine, placeholders);
  Expression* body = AnalyzeInlinedBody(builder, *call.routine, output, resolver);
  if (body == nullptr || !builder.CheckTreeDepth().IsOk() ||
      (routine.is_strict && !IsStrictExpression(body)))
    return false;
  // The expression of a call is at least stable, whatever its routine declares.
  const Volatility maximum_volatility = statement.routine_calls.empty()
                                            ? routine.volatility
                                            : std::max(routine.volatility, Volatility::kStable);
  if (body->volatility > maximum_volatility ||
      std::ranges::any_of(statement.routine_calls, [&](const RoutineCall& nested) {
        return nested.routine->volatility > routine.volatility;
      }))
    return false;
  const auto counts = CountOccurrences(builder, *call.routine, output, placeholders);
  if (!counts) return false;
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    const Expression* argument = call.arguments[index];
    const int count = (*counts)[index];
    if ((count == 0 && routine.is_strict) ||
        (count > 1 &&
         (!CanRepeatCheaply(argument) || argument->node_count > kMaximumRepeatedNodeCount ||
          ContainsRoutineCall(argument) ||
          (query != nullptr && ReadsUnrepeatableCall(*query, *argument)))))
      return false;
  }
  return true;
}

// PostgreSQL converts the fields of `row` before it inserts `arguments`, which therefore keep their
// type modifiers.
Expression* KeepArgumentModifiers(StatementBuilder& builder, Expression* row,
                                  const ExpressionList& arguments) {
  ExpressionList fields = row->arguments;
  for (size_t index = 0; index < fields.size(); ++index) {
    const Type& type = (*FindFields(row->type))[index].type;
    const auto is_cast_of_body = [&](Expression* value) {
      return value->kind == ExpressionKind::kCast && std::ranges::count(arguments, value) == 0;
    };
    Expression* input =
        is_cast_of_body(fields[index]) ? fields[index]->arguments[0] : fields[index];
    if (type != Type{fields[index]->type.id}) continue;
    if (fields[index]->type == type) {
      if (input->type.id == type.id && !input->type.descriptor && !is_cast_of_body(input))
        fields[index] = input;
    } else if (input != fields[index] || input->type.descriptor) {
      fields[index] = builder.MakeExpression(ExpressionKind::kCast, type, {fields[index]});
    }
  }
  return builder.ReplaceArguments(row, std::move(fields));
}

Status ReturnInlinedResult(EvaluationContext& /*context*/, Arguments arguments, Value& result) {
  result = arguments[0];
  return {};
}

}  // namespace

bool CanObserveInlining(const RoutineCall& call, const ExpressionList& arguments) {
  return IsInliningCandidate(call) &&
         (call.result_type.id == TypeId::kVoid || !std::ranges::all_of(arguments, CanRepeat));
}

std::set<SlotIndex> ListObservableCallSlots(const Query& query, const Expression& expression) {
  std::set<SlotIndex> slots;
  if (query.aggregates.empty() && query.window_calls.empty() && query.set_calls.empty())
    return slots;
  VisitSlots(expression, [&](SlotIndex slot) {
    const auto has_slot = [&](const SetCall& call) { return call.slots.Contains(slot); };
    if (IsVolatileAggregateSlot(query, slot) || std::ranges::any_of(query.set_calls, has_slot))
      slots.insert(slot);
  });
  return slots;
}

bool IsRowConstructor(const Expression& expression) {
  return expression.kind == ExpressionKind::kArray && expression.type.id == TypeId::kRecord;
}

Expression* StripInlinedCalls(Expression* expression) {
  while (expression->function == ReturnInlinedResult) expression = expression->arguments[0];
  return expression;
}

Expression* ExpandFunctionBody(StatementBuilder& builder, const Expression& call,
                               const Query* query) {
  const Routine& routine = *call.routine->routine;
  if (!IsInliningCandidate(*call.routine) ||
      (call.type.id == TypeId::kRecord && !IsUserDefinedType(call.type)))
    return nullptr;
  // With untrusted roles, a body has another NameTrust than the statement that calls it.
  if (!builder.GetCatalog().GetSearchPath().name_trust.untrusted_role_ids.empty()) return nullptr;
  const auto tree = ParseTree::Parse(routine.body);
  const ParseNode* output = tree.IsOk() ? FindOnlyOutput(**tree) : nullptr;
  if (output == nullptr || !CanInlineBody(call, *output, query)) return nullptr;
  std::deque<RoutineCall>& calls = builder.GetStatement().routine_calls;
  const size_t earlier_call_count = calls.size();
  ArgumentResolver resolver(routine, call.arguments);
  Expression* body = AnalyzeInlinedBody(builder, *call.routine, *output, resolver);
  for (size_t index = earlier_call_count; index < calls.size(); ++index)
    calls[index].catalog = call.routine->catalog;
  if (body == nullptr || !IsRowConstructor(*body)) return body;
  return KeepArgumentModifiers(builder, body, call.arguments);
}

bool IsInliningCandidate(const RoutineCall& call) {
  const Routine& routine = *call.routine;
  return call.catalog && routine.language == RoutineLanguage::kSql &&
         routine.kind == RoutineKind::kFunction && !routine.returns_set &&
         !routine.is_security_definer && routine.settings.empty();
}

void ExposeInlinableCall(StatementBuilder& builder, SetCall& call) {
  if (call.routine == nullptr || call.routine->result_type.id == TypeId::kRecord ||
      !CanObserveInlining(*call.routine, call.arguments))
    return;
  call.arguments = {MakeRoutineExpression(builder, *call.routine, call.arguments)};
  call.routine = nullptr;
}

Expression* MakeInlinedCall(StatementBuilder& builder, const Expression& call, Expression* body) {
  builder.GetStatement().inlined_calls.push_back(call.routine);
  ExpressionNode replacement = call;
  replacement.routine = nullptr;
  replacement.function = ReturnInlinedResult;
  replacement.is_strict = false;
  replacement.arguments = {body};
  replacement.name = "inlined_call";
  return builder.Add(std::move(replacement));
}

}  // namespace tallydb::sql
