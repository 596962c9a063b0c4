#include "sql/analyzer/constant_folding.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/interrupt_scope.h"
#include "sql/analyzer/expression_rewriter.h"
#include "sql/analyzer/function_inlining.h"
#include "sql/analyzer/properties.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/evaluator/evaluator.h"

namespace tallydb::sql {
namespace {

bool IsNullConstant(const Expression* expression) {
  return expression->IsConstant() && expression->constant.IsNull();
}

// Excludes the expansions of a subscript, IN and a row comparison, which PostgreSQL does not fold.
bool IsOperatorOrFunctionCall(const Expression& expression) {
  if (expression.kind == ExpressionKind::kCompare) return !expression.is_synthesized;
  if (expression.name == "#>") {
    const Expression& path = *expression.arguments[1];
    return path.kind != ExpressionKind::kArray ||
           path.location >= 0;  // The statement has the array.
  }
  // PostgreSQL passes the variadic path as an array, which is not NULL.
  if (expression.name.find("_extract_path") != std::string_view::npos)
    return IsNullConstant(expression.arguments[0]);
  return expression.name != "slice_array" && expression.name != "select_byte";
}

// Returns true if `value` has the collation that is declared for the field of `selection`.
bool HasFieldCollation(const Catalog& catalog, const Expression& selection,
                       const Expression& value) {
  if (!IsStringType(GetElementType(selection.type.id))) return true;
  const Table* table = catalog.FindTable(GetTypeObjectId(GetTypeOid(selection.arguments[0]->type)));
  if (table == nullptr) return value.collation == selection.collation;
  return FindSelectedField(selection)->has_c_collation ==
         (value.collation == Collation::kImplicitC || value.collation == Collation::kExplicitC);
}

// Returns the expression that computes `slot` in the first row or branch of a subquery, or null.
Expression* FindSlotDefinition(const AnalyzedStatement& statement, SlotIndex slot) {
  const auto find_value = [&](const ExpressionList& values, SlotRange slots) {
    return slot - slots.begin < std::ssize(values) ? values[slot - slots.begin] : nullptr;
  };
  for (const Query& query : statement.queries) {
    if (query.output_slots.Contains(slot)) return find_value(query.outputs, query.output_slots);
  }
  for (const Source& source : statement.sources) {
    if (!source.columns.Contains(slot)) continue;
    if (source.kind == SourceKind::kCommonTable)
      return find_value(source.common_table->query->outputs, source.columns);
    if (!source.rows.empty()) return find_value(source.rows[0], source.columns);
  }
  return nullptr;
}

// Returns true if the string `value` has the collation "C" in PostgreSQL, where a name has it only
// if it does not inherit another from a string.
bool HasCCollation(const AnalyzedStatement& statement, Expression* value) {
  while (GetElementType(value->type.id) == TypeId::kName &&
         value->collation <= Collation::kImplicitC) {
    Expression* origin = value->kind == ExpressionKind::kSlot
                             ? FindSlotDefinition(statement, value->index)
                             : nullptr;
    for (Expression* argument : value->arguments) {
      const TypeId type = GetElementType(argument->type.id);
      const bool can_have_c = type == TypeId::kName || HasOnlyAsciiLetters(argument->collation);
      if (IsStringType(type) && (origin == nullptr || can_have_c)) origin = argument;
    }
    if (origin == nullptr) return true;
    value = origin;
  }
  return HasOnlyAsciiLetters(value->collation);
}

class ConstantFolder {
 public:
  ConstantFolder(StatementBuilder& builder, bool inlines_functions, const Query* query = nullptr)
      : builder_(builder), inlines_functions_(inlines_functions), query_(query) {}

  Result<Expression*> Fold(Expression* expression) {
    if (expression->node_count < kMinimumMemoizedNodeCount) return FoldNode(expression);
    if (const auto known = results_.find(expression); known != results_.end()) return known->second;
    RETURN_IF_ERROR(CheckStackAndInterrupts());
    ASSIGN_OR_RETURN(Expression* const result, FoldNode(expression));
    results_[expression] = result;
    return result;
  }

  // The slots of the query's observable calls whose references inlining can have removed.
  const std::set<SlotIndex>& GetInlinedCallSlots() const { return inlined_call_slots_; }

 private:
  Result<Expression*> FoldNode(Expression* expression) {
    switch (expression->kind) {
      case ExpressionKind::kConstant:
      case ExpressionKind::kParameter:
      case ExpressionKind::kSlot:
      case ExpressionKind::kOperand:
      case ExpressionKind::kCached:
        return expression;
      case ExpressionKind::kAnd:
      case ExpressionKind::kOr:
        return FoldConnective(expression);
      case ExpressionKind::kCase:
        return FoldCase(expression);
      case ExpressionKind::kCoalesce:
        return FoldCoalesce(expression);
      case ExpressionKind::kLet:
        return FoldLet(expression);
      default:
        return FoldOperation(expression);
    }
  }

  // The data of `value` must already belong to the statement.
  Expression* MakeValueOf(Expression* expression, const Value& value) {
    return builder_.Add(
        {.collation = expression->collation, .type = expression->type, .constant = value});
  }

  Result<Expression*> FoldConnective(Expression* expression) {
    const bool deciding_value = expression->kind == ExpressionKind::kOr;
    ExpressionList remaining;
    for (Expression* argument : expression->arguments) {
      ASSIGN_OR_RETURN(argument, Fold(argument));
      if (!argument->IsConstant() || argument->constant.IsNull()) {
        remaining.push_back(argument);
      } else if (argument->constant.GetBool() == deciding_value) {
        return argument;
      }
    }
    if (remaining.empty()) return MakeValueOf(expression, Value::MakeBool(!deciding_value));
    if (remaining.size() == 1 || std::ranges::all_of(remaining, IsNullConstant))
      return remaining[0];
    return builder_.ReplaceArguments(expression, std::move(remaining));
  }

  Result<Expression*> FoldCase(Expression* expression) {
    const ExpressionList& arguments = expression->arguments;
    ExpressionList remaining;
    Expression* last_result = arguments.back();
    for (size_t index = 0; index + 1 < arguments.size(); index += 2) {
      ASSIGN_OR_RETURN(Expression* const condition, Fold(arguments[index]));
      if (!condition->IsConstant()) {
        remaining.push_back(condition);
        ASSIGN_OR_RETURN(remaining.emplace_back(), Fold(arguments[index + 1]));
      } else if (condition->constant.IsNull() && arguments[index]->is_synthesized) {
        RecordCallSlots(*arguments[index]);  // The operands of NULLIF.
      } else if (condition->constant.GetBool()) {
        last_result = arguments[index + 1];
        break;
      }
    }
    ASSIGN_OR_RETURN(remaining.emplace_back(), Fold(last_result));
    if (remaining.size() == 1) return remaining[0];
    return builder_.ReplaceArguments(expression, std::move(remaining));
  }

  Result<Expression*> FoldCoalesce(Expression* expression) {
    ExpressionList remaining;
    for (Expression* argument : expression->arguments) {
      ASSIGN_OR_RETURN(argument, Fold(argument));
      if (IsNullConstant(argument)) continue;
      remaining.push_back(argument);
      if (argument->IsConstant()) break;
    }
    if (remaining.empty()) return MakeValueOf(expression, Value());
    if (remaining.size() == 1) return remaining[0];
    return builder_.ReplaceArguments(expression, std::move(remaining));
  }

  // Replaces the references to the operand of the innermost kLet.
  Expression* SubstituteOperand(Expression* body, Expression* operand) {
    return RewriteExpression(builder_, body, [&](Expression* node) -> Expression* {
      if (node->kind == ExpressionKind::kOperand) return operand;
      if (node->kind != ExpressionKind::kLet) return nullptr;
      return builder_.ReplaceArguments(
          node, {SubstituteOperand(node->arguments[0], operand), node->arguments[1]});
    });
  }

  Result<Expression*> FoldLet(Expression* expression) {
    ASSIGN_OR_RETURN(Expression* const operand, Fold(expression->arguments[0]));
    if (operand->IsConstant()) return Fold(SubstituteOperand(expression->arguments[1], operand));
    ASSIGN_OR_RETURN(Expression* const body, Fold(expression->arguments[1]));
    if (IsNullConstant(body) && CanRepeat(operand) && !RecordCallSlots(*operand).empty())
      return body;
    return builder_.ReplaceArguments(expression, {operand, body});
  }

  Result<Expression*> FoldOperation(Expression* expression) {
    ExpressionList arguments = expression->arguments;
    for (Expression*& argument : arguments) {
      ASSIGN_OR_RETURN(argument, Fold(argument));
    }
    Expression* const original = expression;
    expression = builder_.ReplaceArguments(expression, std::move(arguments));
    if (expression->subquery != nullptr) return expression;
    const bool is_strict = (expression->kind == ExpressionKind::kCall && expression->is_strict) ||
                           expression->kind == ExpressionKind::kCompare ||
                           expression->kind == ExpressionKind::kCast;
    if (is_strict && std::ranges::any_of(expression->arguments, IsNullConstant)) {
      if (expression->routine != nullptr || IsOperatorOrFunctionCall(*expression))
        RecordCallSlots(*expression);
      return MakeValueOf(expression, Value());
    }
    if (expression->routine != nullptr && inlines_functions_) return InlineCall(expression);
    if (inlines_functions_ && FindSelectedField(*expression) != nullptr) {
      if (Expression* field = FindConstructorField(*expression, *original->arguments[0]))
        return field;
    }
    if (!IsImmutable(expression) ||
        !std::ranges::all_of(expression->arguments, &Expression::IsConstant)) {
      return expression;
    }
    return EvaluateOperation(expression);
  }

  // Returns the result of ListObservableCallSlots, and adds it to inlined_call_slots_.
  std::set<SlotIndex> RecordCallSlots(const Expression& expression) {
    if (query_ == nullptr) return {};
    std::set<SlotIndex> slots = ListObservableCallSlots(*query_, expression);
    inlined_call_slots_.insert(slots.begin(), slots.end());
    return slots;
  }

  // PostgreSQL evaluates only the selected field of a row constructor. Returns that field, or null
  // if `selection` reads another record or the difference is not observable.
  Expression* FindConstructorField(const Expression& selection, const Expression& unfolded_record) {
    const Expression* record = StripInlinedCalls(selection.arguments[0]);
    if (!IsRowConstructor(*record) || (RecordCallSlots(*record).empty() && CanRepeat(record)))
      return nullptr;
    const size_t field_index = selection.arguments[1]->constant.GetInteger() - 1;
    Expression* field = record->arguments.at(field_index);
    if (field->type != selection.type) return nullptr;
    // A name field or literal has the collation "C". A cast to name keeps that of its input.
    if (GetElementType(selection.type.id) == TypeId::kName) {
      const bool is_literal = IsRowConstructor(unfolded_record) &&
                              unfolded_record.arguments.at(field_index)->IsConstant();
      const bool has_c_collation =
          field->IsConstant() ? is_literal : HasCCollation(builder_.GetStatement(), field);
      return has_c_collation ? field : nullptr;
    }
    return HasFieldCollation(builder_.GetCatalog(), selection, *field) ? field : nullptr;
  }

  // A call whose inlining is not observable by itself is replaced only if that removes a reference
  // to an observable call of the query, or lets the selection of a field remove it.
  Result<Expression*> InlineCall(Expression* call) {
    const std::set<SlotIndex> slots = RecordCallSlots(*call);
    if (CanObserveInlining(*call->routine, call->arguments)) return ReplaceCallWithBody(call);
    if (slots.empty()) return call;
    std::vector<const RoutineCall*>& inlined_calls = builder_.GetStatement().inlined_calls;
    const size_t inlined_call_count = inlined_calls.size();
    Result<Expression*> replacement = ReplaceCallWithBody(call);
    if (replacement.IsOk() && (IsRowConstructor(*StripInlinedCalls(*replacement)) ||
                               ListObservableCallSlots(*query_, **replacement) != slots))
      return replacement;
    inlined_calls.resize(inlined_call_count);
    return call;
  }

  Result<Expression*> ReplaceCallWithBody(Expression* call) {
    // Bodies that each have several calls would grow exponentially.
    constexpr int kMaximumNestedCallCount = 100;
    const Routine* routine = call->routine->routine;
    nested_call_count_ = inlined_routines_.empty() ? 0 : nested_call_count_ + 1;
    if (nested_call_count_ > kMaximumNestedCallCount ||
        std::ranges::count(inlined_routines_, routine) > 0)
      return call;
    Expression* body = ExpandFunctionBody(builder_, *call, query_);
    if (body == nullptr) return call;
    RETURN_IF_ERROR(builder_.CheckTreeDepth());
    // A constant argument can make the body's reference to such a call unreachable.
    builder_.GetStatement().description.distinguishes_literals |=
        !RecordCallSlots(*body).empty() &&
        std::ranges::any_of(call->arguments, [](const Expression* argument) {
          return !argument->IsConstant() && ReadsOnlySlotsIn(*argument, {});
        });
    inlined_routines_.push_back(routine);
    const Result<Expression*> folded_body = Fold(body);
    inlined_routines_.pop_back();
    ASSIGN_OR_RETURN(body, folded_body);
    return MakeInlinedCall(builder_, *call, body);
  }

  Result<Expression*> EvaluateOperation(Expression* expression) {
    RETURN_IF_ERROR(CheckScopedInterrupts());
    Arena& constants = builder_.GetStatement().constants;
    Evaluator evaluator;
    evaluator.SetArena(constants);
    evaluator.GetContext().is_folding_constants = true;
    const Arena::Mark mark = constants.GetMark();
    Value value;
    Status status = evaluator.Evaluate(*expression, value);
    if (status.GetCode() == StatusCode::kQueryCanceled) return expression;
    RETURN_IF_ERROR(std::move(status));
    if (expression->kind == ExpressionKind::kCall && value.HasBytes() &&
        value.GetBytes().size() >= kLargeValueSizeBytes) {
      constants.Rewind(mark);  // A cached plan would hold this memory indefinitely.
      return expression;
    }
    return MakeValueOf(expression, value);
  }

  StatementBuilder& builder_;
  const bool inlines_functions_;
  const Query* const query_;
  std::vector<const Routine*> inlined_routines_;  // Their bodies are being folded.
  int nested_call_count_ = 0;
  std::set<SlotIndex> inlined_call_slots_;
  absl::flat_hash_map<Expression*, Expression*> results_;
};

void AppendSourceReferences(StatementBuilder& builder, Source* source,
                            ExpressionReferences& references) {
  if (source == nullptr) return;
  for (SetCall& call : source->calls) {
    ExposeInlinableCall(builder, call);
    AppendReferences(call.arguments, references);
  }
  for (ExpressionList& row : source->rows) AppendReferences(row, references);
  references.push_back(&source->condition);
  AppendSourceReferences(builder, source->left, references);
  AppendSourceReferences(builder, source->right, references);
}

// Returns the observable calls' slots that the expressions above the grouping of `query` read.
std::set<SlotIndex> ListReadCallSlots(Query& query, const ExpressionList& pushed_conditions) {
  std::set<SlotIndex> slots;
  ExpressionReferences references = ListUpperExpressions(query);
  if (query.modification) AppendReferences(*query.modification, references);
  for (Expression** reference : references) {
    if (*reference != nullptr) slots.merge(ListObservableCallSlots(query, **reference));
  }
  for (const Expression* condition : pushed_conditions)
    slots.merge(ListObservableCallSlots(query, *condition));
  return slots;
}

// Removes each call of `query` that has a slot in `earlier_slots` and has lost all its readers.
void RemoveUnreadCalls(Query& query, const std::set<SlotIndex>& earlier_slots,
                       const ExpressionList& pushed_conditions) {
  // A removed call can be the only reader of another.
  for (size_t removed_count = earlier_slots.size(); removed_count > 0;) {
    const std::set<SlotIndex> read_slots = ListReadCallSlots(query, pushed_conditions);
    const auto is_unread = [&](SlotRange range) {
      const auto overlaps = [&](const std::set<SlotIndex>& slots) {
        return slots.lower_bound(range.begin) != slots.lower_bound(range.end);
      };
      return overlaps(earlier_slots) && !overlaps(read_slots);
    };
    const auto is_result_unread = [&](const AggregateCall& call) {
      return is_unread({call.result_slot, call.result_slot + 1});
    };
    removed_count =
        std::erase_if(query.set_calls, [&](const SetCall& call) { return is_unread(call.slots); }) +
        std::erase_if(query.window_calls,
                      [&](const WindowCall& window) { return is_result_unread(window.call); }) +
        std::erase_if(query.aggregates, is_result_unread);
  }
}

}  // namespace

Result<Expression*> FoldConstants(StatementBuilder& builder, Expression* expression,
                                  bool inlines_functions) {
  if (expression == nullptr) return nullptr;
  return ConstantFolder(builder, inlines_functions).Fold(expression);
}

void BindConditionParameters(StatementBuilder& builder, Query& query,
                             std::span<const Value> parameters) {
  constexpr size_t kMaximumBoundSizeBytes = 4096;
  ExpressionReferences conditions = {&query.where};
  for (std::vector<Source*> sources = {query.from}; !sources.empty();) {
    Source* source = sources.back();
    sources.pop_back();
    if (source == nullptr) continue;
    conditions.push_back(&source->condition);
    sources.insert(sources.end(), {source->left, source->right});
  }
  for (Expression** condition : conditions) {
    if (*condition == nullptr) continue;
    *condition = RewriteExpression(builder, *condition, [&](Expression* node) -> Expression* {
      if (node->kind != ExpressionKind::kParameter) return nullptr;
      const Value& value = parameters[node->index];
      if (value.HasBytes() && value.GetBytes().size() > kMaximumBoundSizeBytes) return node;
      return builder.Add({.collation = node->collation,
                          .type = node->type,
                          .constant = value.CopyTo(builder.GetStatement().constants)});
    });
  }
}

std::vector<const Expression*> ListParameterOperations(const AnalyzedStatement& statement) {
  std::vector<const Expression*> operations;
  absl::flat_hash_set<const Expression*> foldable_nodes;
  absl::flat_hash_set<const Expression*> inner_nodes;
  const auto is_foldable = [&](const Expression* node) { return foldable_nodes.contains(node); };
  const auto is_known = [&](const Expression* node) {
    return node->IsConstant() || is_foldable(node);
  };
  for (const Expression& node : statement.expressions) {  // Arguments precede their operation.
    if (node.kind == ExpressionKind::kParameter) foldable_nodes.insert(&node);
    if (!IsImmutable(&node) || node.subquery != nullptr || node.routine != nullptr ||
        std::ranges::none_of(node.arguments, is_foldable) ||
        !std::ranges::all_of(node.arguments, is_known))
      continue;
    foldable_nodes.insert(&node);
    inner_nodes.insert(node.arguments.begin(), node.arguments.end());
    if (StripOrderPreservingCasts(&node)->kind != ExpressionKind::kParameter)
      operations.push_back(&node);
  }
  std::erase_if(operations, [&](const Expression* node) { return inner_nodes.contains(node); });
  return operations;
}

bool CanFoldOperations(std::span<const Expression* const> operations,
                       std::span<const Value> parameters) {
  if (operations.empty()) return true;
  const InterruptScope interrupt_scope;  // A cancellation stays pending for the execution.
  Evaluator evaluator;
  evaluator.GetContext().is_folding_constants = true;
  evaluator.SetParameters(parameters);
  return std::ranges::all_of(operations, [&](const Expression* operation) {
    evaluator.ResetArena(evaluator.GetExecutionArena());
    Value value;
    const Status status = evaluator.Evaluate(*operation, value);
    return status.IsOk() || status.GetCode() == StatusCode::kQueryCanceled;
  });
}

Status FoldQueryConstants(StatementBuilder& builder, Query& query,
                          const ExpressionList& pushed_conditions) {
  ExpressionReferences references = ListUpperExpressions(query);
  references.insert(references.end(), {&query.where, &query.offset, &query.limit});
  for (GroupKey& key : query.group_keys) references.push_back(&key.value);
  for (AggregateCall& call : query.aggregates) AppendReferences(call, references);
  if (std::optional<Modification>& modification = query.modification) {
    AppendReferences(*modification, references);
  }
  AppendSourceReferences(builder, query.from, references);
  // A referential action runs as another role, with other privileges and name resolution.
  const bool is_action = query.modification && query.modification->target->reads_latest;
  ConstantFolder folder(builder, /*inlines_functions=*/!is_action, &query);
  for (Expression** reference : references) {
    if (*reference == nullptr) continue;
    ASSIGN_OR_RETURN(*reference, folder.Fold(*reference));
  }
  RemoveUnreadCalls(query, folder.GetInlinedCallSlots(), pushed_conditions);
  return {};
}

}  // namespace tallydb::sql
