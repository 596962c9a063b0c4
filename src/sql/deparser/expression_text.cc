#include "sql/deparser/expression_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/routine_calls.h"
#include "sql/analyzer/trigger_rules.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/catalog/bound_text.h"
#include "sql/catalog/trigram_operators.h"
#include "sql/deparser/printed_expression.h"
#include "sql/deparser/restorable_text.h"
#include "sql/deparser/version1_text.h"
#include "sql/functions/registry.h"
#include "sql/names/object_names.h"
#include "sql/parser/offloading.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

// Each level of the parse tree is analyzed for its type, so the work is quadratic in the depth.
constexpr size_t kMaximumAnalyzedNodeCount = 200'000;
// BETWEEN and IN repeat their operand, so the text can be exponential in the depth.
constexpr size_t kMaximumCopiedOperandBytes = 4 << 20;

// Walks the parse tree, because analysis has expanded BETWEEN, IN and NULLIF.
class ExpressionPrinter {
 public:
  ExpressionPrinter(const SchemaContext& context, Scope& scope, const ExpressionSource& source,
                    bool is_pretty)
      : context_(context),
        scope_(scope),
        owner_(source.owner),

        syntax_(context, is_pretty) {}

  Result<PrintedExpression> PrintNode(const ParseNode& node) {
    if (scope_.builder.GetStatement().expressions.size() > kMaximumAnalyzedNodeCount)
      return MakeUnsupportedError("printing an expression of this size");
    ASSIGN_OR_RETURN(Expression* const value, AnalyzeExpression(scope_, node));
    ASSIGN_OR_RETURN(PrintedExpression printed, PrintAnalyzedNode(node, *value));
    printed.value = value;
    return printed;
  }

 private:
  using Printed = PrintedExpression;
  using PrintedList = std::vector<Printed>;

  Result<PrintedList> PrintNodes(ParseNodeList nodes) {
    PrintedList items;
    for (const ParseNode* node : nodes) {
      if (node == nullptr) continue;
      ASSIGN_OR_RETURN(items.emplace_back(), PrintNode(*node));
    }
    return items;
  }

  Result<Printed> PrintAnalyzedNode(const ParseNode& node, const Expression& value) {
    switch (node.node_case) {
      case PG_QUERY__NODE__NODE_A_CONST:
        return syntax_.PrintConstant(value);
      case PG_QUERY__NODE__NODE_COLUMN_REF:
        return PrintColumn(PARSE_LIST(*node.column_ref, fields));
      case PG_QUERY__NODE__NODE_TYPE_CAST:
        return PrintCast(*node.type_cast->arg, value.type);
      case PG_QUERY__NODE__NODE_A_EXPR:
        return PrintOperatorNode(*node.a_expr, value.type.id);
      case PG_QUERY__NODE__NODE_FUNC_CALL:
        return PrintCall(*node.func_call, value);
      case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
        return PrintValueFunction(*node.sqlvalue_function);
      case PG_QUERY__NODE__NODE_BOOL_EXPR:
        return PrintConnective(*node.bool_expr);
      case PG_QUERY__NODE__NODE_NULL_TEST:
        return PrintTest(*node.null_test->arg,
                         node.null_test->nulltesttype == PG_QUERY__NULL_TEST_TYPE__IS_NULL
                             ? "NULL"
                             : "NOT NULL");
      case PG_QUERY__NODE__NODE_BOOLEAN_TEST: {
        constexpr std::string_view kNames[] = {"TRUE",      "NOT TRUE", "FALSE",
                                               "NOT FALSE", "UNKNOWN",  "NOT UNKNOWN"};
        return PrintTest(
            *node.boolean_test->arg,
            kNames[node.boolean_test->booltesttype - PG_QUERY__BOOL_TEST_TYPE__IS_TRUE]);
      }
      case PG_QUERY__NODE__NODE_CASE_EXPR:
        return PrintCase(*node.case_expr, RemoveModifier(value.type));
      case PG_QUERY__NODE__NODE_COALESCE_EXPR:
        return PrintUniformList("COALESCE({})", PARSE_LIST(*node.coalesce_expr, args),
                                RemoveModifier(value.type));
      case PG_QUERY__NODE__NODE_MIN_MAX_EXPR:
        return PrintUniformList(
            value.comparison == Comparison::kGreater ? "GREATEST({})" : "LEAST({})",
            PARSE_LIST(*node.min_max_expr, args), RemoveModifier(value.type));
      case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
        return PrintUniformList("ARRAY[{}]", PARSE_LIST(*node.a_array_expr, elements),
                                RemoveModifier(GetElementType(value.type)));
      case PG_QUERY__NODE__NODE_A_INDIRECTION:
        return PrintIndirection(*node.a_indirection);
      case PG_QUERY__NODE__NODE_COLLATE_CLAUSE: {
        ASSIGN_OR_RETURN(const Printed operand, PrintNode(*node.collate_clause->arg));
        return syntax_.PrintPostfix(
            operand, PrintedKind::kOther,
            "COLLATE " + QuoteIdentifier(
                             GetStringValue(*PARSE_LIST(*node.collate_clause, collname).back())));
      }
      default:
        return MakeUnsupportedError(GetNodeTypeName(node));
    }
  }

  Printed PrintColumn(ParseNodeList fields) const {
    if (owner_ == ExpressionOwner::kDomain) return {"VALUE"};
    const std::string_view name = GetStringValue(*fields.back());
    if (owner_ == ExpressionOwner::kTable) return {QuoteIdentifier(name)};
    return {fmt::format("{}.{}", GetStringValue(*fields[0]),
                        fields.size() == 1 || name.empty() ? "*" : QuoteIdentifier(name))};
  }

  static Printed PrintValueFunction(const PgQuery__SQLValueFunction& node) {
    const std::string name = absl::AsciiStrToUpper(std::string(GetValueFunctionName(node)));
    return {node.typmod < 0 ? name : fmt::format("{}({})", name, node.typmod)};
  }

  // Returns `operand` with the visible cast, if any, that gives it the type `target`.
  Result<Printed> CastOperand(Printed operand, const Type& target) {
    StatementBuilder& builder = scope_.builder;
    if (operand.value->type.id == TypeId::kUnknown) {
      const Type& base = GetBaseType(target);
      if (base.id == TypeId::kInterval && base.modifier != kNoTypeModifier)
        return MakeUnsupportedError("printing an interval literal with fields");
      ASSIGN_OR_RETURN(
          Expression* const constant,
          builder.GetCoercer().Coerce(operand.value, RemoveModifier(base), CastContext::kExplicit));
      if (!constant->IsConstant() || operand.kind != PrintedKind::kConstant)
        return MakeUnsupportedError("printing a literal that is not constant");
      operand = syntax_.PrintConstant(*constant);
    }
    if (GetTypeOid(operand.value->type) == GetTypeOid(target) &&
        (target.modifier == kNoTypeModifier || operand.value->type == target))
      return operand;
    Printed cast = syntax_.PrintCast(operand, target);
    cast.value = builder.MakeExpression(ExpressionKind::kCast, target, {operand.value});
    return cast;
  }

  Result<Printed> PrintConverted(const ParseNode& node, const Type& target) {
    ASSIGN_OR_RETURN(Printed operand, PrintNode(node));
    return CastOperand(std::move(operand), target);
  }

  Result<Printed> PrintCast(const ParseNode& node, const Type& target) {
    if (node.node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR && IsArrayType(target.id)) {
      if (IsDomainType(target)) return MakeUnsupportedError("printing a cast to an array domain");
      if (node.a_array_expr->n_elements == 0)
        return Printed{"ARRAY[]::" + FormatTypeReference(context_.catalog, target)};
      return PrintUniformList("ARRAY[{}]", PARSE_LIST(*node.a_array_expr, elements),
                              GetElementType(target));
    }
    ASSIGN_OR_RETURN(Printed operand, PrintNode(node));
    if (operand.value->type.id == target.id && operand.value->type != target)
      return syntax_.PrintCast(operand, target);
    return CastOperand(std::move(operand), target);
  }

  Result<Printed> PrintUniformList(std::string_view format, ParseNodeList nodes, const Type& type) {
    PrintedList items;
    for (const ParseNode* node : nodes) {
      ASSIGN_OR_RETURN(items.emplace_back(), PrintConverted(*node, type));
    }
    return Printed{fmt::format(fmt::runtime(format), JoinPrintedExpressions(items))};
  }

  static ExpressionList ListValues(const PrintedList& items) {
    ExpressionList values(items.size());
    std::ranges::transform(items, values.begin(), &Printed::value);
    return values;
  }

  Status ConvertArguments(const ResolvedFunction& function, PrintedList& arguments) {
    ExpressionList values = ListValues(arguments);
    RETURN_IF_ERROR(scope_.builder.GetCoercer().CoerceArguments(function, values));
    for (size_t i = 0; i < arguments.size(); ++i) {
      if (function.takes_type_oid || GetElementType(values[i]->type.id) == TypeId::kRecord)
        continue;
      ASSIGN_OR_RETURN(arguments[i],
                       CastOperand(arguments[i], RemoveModifier(GetBaseType(values[i]->type))));
    }
    return {};
  }

  Status ConvertOperands(std::string_view name, PrintedList& operands) {
    const std::vector<TypeId> types = GetTypeIds(ListValues(operands));
    // PostgreSQL has an operator for each such pair of types.
    const auto is_date_or_timestamp = [](TypeId type) {
      return type >= TypeId::kDate && type <= TypeId::kTimestampTz;
    };
    if (FindComparison(name) != Comparison::kNone &&
        std::ranges::all_of(types, is_date_or_timestamp))
      return {};
    ASSIGN_OR_RETURN(const ResolvedFunction function, ResolveOperator(name, types));
    return ConvertArguments(function, operands);
  }

  Result<Printed> PrintOperator(std::string_view name, PrintedList operands) {
    for (const Printed& operand : operands) copied_size_bytes_ += operand.text.size();
    if (copied_size_bytes_ > kMaximumCopiedOperandBytes)
      return MakeUnsupportedError("printing an expression of this size");
    RETURN_IF_ERROR(ConvertOperands(name, operands));
    return syntax_.PrintOperator(name, operands);
  }

  Result<Printed> PrintQuantified(std::string_view name, std::string_view printed_name, bool is_any,
                                  const Printed& left, Printed array) {
    PrintedList operands = {left, syntax_.PrintConstant(*scope_.builder.MakeConstant(
                                      Value(), GetElementType(array.value->type)))};
    RETURN_IF_ERROR(ConvertOperands(name, operands));
    ASSIGN_OR_RETURN(array, CastOperand(array, MakeArrayType(operands[1].value->type)));
    return syntax_.PrintPostfix(
        operands[0], PrintedKind::kOther,
        fmt::format("{} {} ({})", printed_name, is_any ? "ANY" : "ALL", array.text));
  }

  Result<Printed> PrintInList(std::string_view name, const Printed& left, PrintedList items) {
    PrintedList constants;
    std::ranges::copy_if(items, std::back_inserter(constants), HasNoColumn);
    ExpressionList values = ListValues(constants);
    values.insert(values.begin(), left.value);
    const Result<Type> type = SelectCommonValueType(values, "IN");
    std::optional<Printed> result;
    if (constants.size() > 1 && type.IsOk() && !IsArrayType(type->id) &&
        type->id != TypeId::kRecord) {
      for (Printed& item : constants) {
        ASSIGN_OR_RETURN(item, CastOperand(item, *type));
      }
      const Printed array{
          .text = fmt::format("ARRAY[{}]", JoinPrintedExpressions(constants)),
          .value = scope_.builder.MakeExpression(ExpressionKind::kArray, MakeArrayType(*type))};
      ASSIGN_OR_RETURN(result, PrintQuantified(name, name, name == "=", left, array));
      std::erase_if(items, HasNoColumn);
    }
    for (const Printed& item : items) {
      ASSIGN_OR_RETURN(const Printed test, PrintOperator(name, {left, item}));
      result = result ? syntax_.PrintConnective(name == "=" ? PrintedKind::kOr : PrintedKind::kAnd,
                                                {*result, test})
                      : test;
    }
    return result.value_or(Printed());
  }

  static bool HasNoColumn(const Printed& item) { return ReadsOnlySlotsIn(*item.value, {}); }

  Result<Printed> PrintRangeTest(bool is_negated, const Printed& value, const Printed& low,
                                 const Printed& high) {
    ASSIGN_OR_RETURN(const Printed first, PrintOperator(is_negated ? "<" : ">=", {value, low}));
    ASSIGN_OR_RETURN(const Printed second, PrintOperator(is_negated ? ">" : "<=", {value, high}));
    return syntax_.PrintConnective(is_negated ? PrintedKind::kOr : PrintedKind::kAnd,
                                   {first, second});
  }

  // `name` is the keywords of the construct.
  Result<Printed> PrintBetween(std::string_view name, const Printed& value,
                               const PrintedList& bounds) {
    const bool is_negated = name.starts_with("NOT");
    ASSIGN_OR_RETURN(Printed test, PrintRangeTest(is_negated, value, bounds[0], bounds[1]));
    if (!name.ends_with("SYMMETRIC")) return test;
    ASSIGN_OR_RETURN(const Printed swapped,
                     PrintRangeTest(is_negated, value, bounds[1], bounds[0]));
    return syntax_.PrintConnective(is_negated ? PrintedKind::kAnd : PrintedKind::kOr,
                                   {test, swapped});
  }

  Result<Printed> PrintDistinct(bool is_negated, PrintedList operands) {
    for (const size_t index : {1, 0}) {
      const Expression& value = *operands[index].value;
      // IS NULL on a record would test its fields.
      if (value.type.id == TypeId::kUnknown && value.constant.IsNull() &&
          operands[1 - index].value->type.id != TypeId::kRecord)
        return syntax_.PrintPostfix(operands[1 - index], PrintedKind::kTest,
                                    is_negated ? "IS NULL" : "IS NOT NULL");
    }
    RETURN_IF_ERROR(ConvertOperands("=", operands));
    Printed test = syntax_.PrintOperator("IS DISTINCT FROM", operands);
    return is_negated ? syntax_.PrintConnective(PrintedKind::kNot, {test}) : test;
  }

  Result<Printed> PrintOperatorNode(const PgQuery__AExpr& node, TypeId result_type) {
    const std::string_view name = GetStringValue(*PARSE_LIST(node, name).back());
    const std::string printed_name = IsTrigramOperation(name, result_type)
                                         ? FormatTrigramOperator(context_.catalog, name)
                                         : std::string(name);
    if (node.rexpr->node_case == PG_QUERY__NODE__NODE_LIST) {
      ASSIGN_OR_RETURN(const Printed left, PrintNode(*node.lexpr));
      ASSIGN_OR_RETURN(const PrintedList items, PrintNodes(PARSE_LIST(*node.rexpr->list, items)));
      return node.kind == PG_QUERY__A__EXPR__KIND__AEXPR_IN ? PrintInList(name, left, items)
                                                            : PrintBetween(name, left, items);
    }
    ASSIGN_OR_RETURN(PrintedList operands, PrintNodes(std::array{node.lexpr, node.rexpr}));
    switch (node.kind) {
      case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY:
      case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL:
        return PrintQuantified(name, printed_name,
                               node.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY, operands[0],
                               operands[1]);
      case PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT:
      case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT:
        return PrintDistinct(node.kind != PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT, operands);
      case PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF:
        RETURN_IF_ERROR(ConvertOperands("=", operands));
        return Printed{fmt::format("NULLIF({})", JoinPrintedExpressions(operands))};
      default:
        RETURN_IF_ERROR(ConvertOperands(name, operands));
        return syntax_.PrintOperator(printed_name, operands);
    }
  }

  // Returns nothing for a function that has no special syntax in PostgreSQL's output.
  std::optional<std::string> PrintKeywordCall(std::string_view name,
                                              const PrintedList& arguments) const {
    const auto join_with = [&](std::initializer_list<std::string_view> separators) {
      std::string text = arguments[0].text;
      for (size_t i = 1; i < arguments.size(); ++i)
        text += fmt::format(" {} {}", separators.begin()[i - 1], arguments[i].text);
      return text;
    };
    if (name == "extract") {
      const std::string_view field = arguments[0].value->constant.GetBytes();
      const bool is_word = !field.empty() && std::ranges::all_of(field, [](char character) {
        return absl::ascii_isalpha(character) || character == '_';
      });
      return fmt::format("EXTRACT({} FROM {})", is_word ? std::string(field) : QuoteLiteral(field),
                         arguments[1].text);
    }
    if (name == "timezone") {
      return fmt::format("({} AT TIME ZONE {})", syntax_.FormatOperand(arguments[1]),
                         syntax_.FormatOperand(arguments[0]));
    }
    if (name == "position")
      return fmt::format("POSITION(({}) IN ({}))", arguments[1].text, arguments[0].text);
    if (name == "overlay") return fmt::format("OVERLAY({})", join_with({"PLACING", "FROM", "FOR"}));
    if (name == "substring") {
      const bool has_escape = arguments.size() == 3 && !IsIntegerType(arguments[2].value->type.id);
      return fmt::format("SUBSTRING({})", has_escape ? join_with({"SIMILAR", "ESCAPE"})
                                                     : join_with({"FROM", "FOR"}));
    }
    if (!name.ends_with("trim")) return std::nullopt;
    return fmt::format("TRIM({}{} FROM {})",
                       name == "btrim"   ? "BOTH"
                       : name == "ltrim" ? "LEADING"
                                         : "TRAILING",
                       arguments.size() == 2 ? " " + arguments[1].text : "", arguments[0].text);
  }

  Result<Printed> PrintRoutineCall(const Expression& call, PrintedList arguments) {
    const Routine& routine = *call.routine->routine;
    if (std::ranges::count(routine.parameters, ParameterMode::kVariadic, &RoutineParameter::mode) >
        0)
      return MakeUnsupportedError("printing a variadic call");
    for (size_t i = 0; i < arguments.size(); ++i) {
      const Type type = RemoveModifier(call.arguments[i]->type);
      ASSIGN_OR_RETURN(arguments[i], CastOperand(arguments[i], type));
    }
    return Printed{fmt::format("{}({})", FormatRoutineName(context_.catalog, routine),
                               JoinPrintedExpressions(arguments))};
  }

  Result<Printed> PrintCall(const PgQuery__FuncCall& node, const Expression& value) {
    const std::string_view name = GetStringValue(*PARSE_LIST(node, funcname).back());
    if (node.n_args == 1 && ResolveTypeName(name).IsOk() && name != "date")
      return PrintCast(*node.args[0], value.type);
    if (node.func_variadic) return MakeUnsupportedError("printing VARIADIC");
    ASSIGN_OR_RETURN(PrintedList arguments, PrintNodes(PARSE_LIST(node, args)));
    if (value.routine != nullptr && name != "date")
      return PrintRoutineCall(value, std::move(arguments));
    ASSIGN_OR_RETURN(const ResolvedFunction function,
                     ResolveStoredFunction(name, GetTypeIds(ListValues(arguments))));
    PrintedList converted = arguments;
    RETURN_IF_ERROR(ConvertArguments(function, converted));
    if (const auto overloads = GetFunctionRegistry().FindOverloads(name);
        !overloads.empty() && overloads.back().is_variadic &&
        overloads.back().function.argument_types.back() == kAny) {
      // The stored text has a cast on every literal, but such a parameter leaves a literal untyped.
      for (size_t i = overloads.back().function.argument_types.size() - 1; i < converted.size();
           ++i) {
        if (converted[i].kind == PrintedKind::kConstant)
          converted[i].text = std::string(absl::StripSuffix(converted[i].text, "::text"));
      }
    }
    if (node.funcformat == PG_QUERY__COERCION_FORM__COERCE_SQL_SYNTAX && !arguments.empty()) {
      for (size_t i = 0; i < arguments.size(); ++i) {  // This syntax hides implicit casts.
        if (arguments[i].value->type.id == TypeId::kUnknown) arguments[i] = converted[i];
      }
      if (const auto text = PrintKeywordCall(name, arguments)) return Printed{*text};
    }
    return Printed{fmt::format("{}{}({})", IsBuiltinHidden(name) ? "pg_catalog." : "",
                               QuoteIdentifier(name), JoinPrintedExpressions(converted))};
  }

  // True if a user's function, other than an extension's equivalent, can capture an unqualified
  // call.
  bool IsBuiltinHidden(std::string_view name) const {
    return std::ranges::any_of(
        context_.catalog.GetSearchPath().schema_ids, [&](ObjectId schema_id) {
          return std::ranges::count(context_.catalog.FindRoutines(schema_id, name), kNoObjectId,
                                    &Routine::extension_id) > 0;
        });
  }

  Result<Printed> PrintConnective(const PgQuery__BoolExpr& node) {
    ASSIGN_OR_RETURN(const PrintedList operands, PrintNodes(PARSE_LIST(node, args)));
    constexpr PrintedKind kKinds[] = {PrintedKind::kAnd, PrintedKind::kOr, PrintedKind::kNot};
    return syntax_.PrintConnective(kKinds[node.boolop - PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR],
                                   operands);
  }

  Result<Printed> PrintTest(const ParseNode& node, std::string_view test_name) {
    ASSIGN_OR_RETURN(const Printed operand, PrintNode(node));
    return syntax_.PrintPostfix(operand, PrintedKind::kTest, fmt::format("IS {}", test_name));
  }

  Result<Printed> PrintCase(const PgQuery__CaseExpr& node, const Type& type) {
    ASSIGN_OR_RETURN(const PrintedList operand, PrintNodes({&node.arg, 1}));
    std::string text;
    for (const ParseNode* branch : PARSE_LIST(node, args)) {
      PrintedList compared = operand;
      ASSIGN_OR_RETURN(compared.emplace_back(), PrintNode(*branch->case_when->expr));
      if (!operand.empty()) RETURN_IF_ERROR(ConvertOperands("=", compared));
      ASSIGN_OR_RETURN(const Printed result, PrintConverted(*branch->case_when->result, type));
      text += fmt::format("\nWHEN {} THEN {}", compared.back().text, result.text);
    }
    Printed otherwise = syntax_.PrintConstant(*scope_.builder.MakeConstant(Value(), type));
    if (node.defresult != nullptr) {
      ASSIGN_OR_RETURN(otherwise, PrintConverted(*node.defresult, type));
    }
    text += "\nELSE " + otherwise.text;
    return Printed{fmt::format(
        "\nCASE{}\nEND", IndentSqlLines((operand.empty() ? "" : " " + operand[0].text) + text))};
  }

  Result<Printed> PrintIndirection(const PgQuery__AIndirection& node) {
    ASSIGN_OR_RETURN(const Printed operand, PrintNode(*node.arg));
    const ParseNodeList steps = PARSE_LIST(node, indirection);
    const bool needs_parentheses = node.arg->node_case != PG_QUERY__NODE__NODE_COLUMN_REF ||
                                   steps[0]->node_case != PG_QUERY__NODE__NODE_A_INDICES;
    std::string text = needs_parentheses ? "(" + operand.text + ")" : operand.text;
    for (const ParseNode* step : steps) {
      if (step->node_case != PG_QUERY__NODE__NODE_A_INDICES) {
        text += "." + QuoteIdentifier(GetStringValue(*step));
        continue;
      }
      ASSIGN_OR_RETURN(const PrintedList lower, PrintNodes({&step->a_indices->lidx, 1}));
      ASSIGN_OR_RETURN(const PrintedList upper, PrintNodes({&step->a_indices->uidx, 1}));
      text += fmt::format("[{}{}{}]", JoinPrintedExpressions(lower),
                          step->a_indices->is_slice ? ":" : "", JoinPrintedExpressions(upper));
    }
    return Printed{text};
  }

  const SchemaContext& context_;
  Scope& scope_;
  const ExpressionOwner owner_;
  const ExpressionSyntax syntax_;
  size_t copied_size_bytes_ = 0;
};

Result<std::string> PrintExpressionList(const SchemaContext& context,
                                        const ExpressionSource& source, std::string_view text,
                                        bool is_pretty) {
  ASSIGN_OR_RETURN(const auto tree, ParseTree::ParseExpression(fmt::format(
                                        "ROW({})", BindStoredText(context.catalog, text))));
  if (tree->GetExpression().node_case != PG_QUERY__NODE__NODE_ROW_EXPR)
    return Status(StatusCode::kSyntaxError, "expected a list of expressions");
  AnalyzedStatement statement;
  StatementBuilder builder(statement, &context.catalog, /*text=*/{});
  const StoredDefinitionScope definition(builder, ConversionRules::kVersion5);  // As in a restore.
  TriggerGroup group{.table = source.table};
  const bool is_trigger = source.owner == ExpressionOwner::kTrigger;
  Scope scope = is_trigger ? MakeTriggerScope(builder, group) : Scope{builder};
  if (const Table* table = source.table; table != nullptr && !is_trigger)
    scope.relations = {
        MakeTableRelation(table->name, *table, builder.AddTableSlots(table->name, *table))};
  scope.clause = {.name = "a stored expression", .allows_subqueries = false};
  ExpressionPrinter printer(context, scope, source, is_pretty);
  std::vector<PrintedExpression> items;
  for (const ParseNode* node : PARSE_LIST(*tree->GetExpression().row_expr, args)) {
    ASSIGN_OR_RETURN(items.emplace_back(), printer.PrintNode(*node));
  }
  return JoinPrintedExpressions(items);
}

}  // namespace

std::string FormatExpressionText(const SchemaContext& context, const ExpressionSource& source,
                                 std::string_view text, bool is_pretty) {
  if (text.empty()) return "";
  const auto is_missing = [&](std::string_view name) {
    return !ResolveObjectName(context.catalog.CopyForStoredDefinitions(), TypeId::kRegclass, name)
                .IsOk();
  };
  const std::string expanded_text =
      DeferMissingNames(ExpandVersion1Prefix(context.catalog, source.table, text), is_missing);
  text = expanded_text;
  constexpr size_t kMaximumShallowTextSizeBytes = 200;
  Result<std::string> printed = RunInlineIf(text.size() <= kMaximumShallowTextSizeBytes, [&] {
    return PrintExpressionList(context, source, text, is_pretty);
  });
  if (printed.IsOk()) return *std::move(printed);
  const std::string typed_text =
      CastOverloadedArguments(context.catalog, std::string(text), /*is_query=*/false);
  return "(" + FormatStoredText(context.catalog, typed_text) + ")";
}

}  // namespace tallydb::sql
