#include "cli/migration_filters.h"

#include <absl/strings/str_replace.h>

#include "cli/migration_table_access.h"
#include "sql/deparser/stored_expression.h"
#include "sql/parser/tree_walker.h"

namespace tallydb::cli {
namespace {

using sql::ParseNode;

// The search is exponential in the number of operands. This limit takes about a second.
constexpr int64_t kMaximumEvaluationCount = 200'000'000;

// The results of comparing an operand with a constant.
constexpr int kLess = 1;
constexpr int kEqual = 2;
constexpr int kGreater = 4;
constexpr int kNotNull = kLess | kEqual | kGreater;
constexpr int kNull = 8;
constexpr int kNotEqualOrNull = kLess | kGreater | kNull;

// An operand's values fall into classes: 2 * rank for a constant, and the odd numbers between them.
constexpr int kNullClass = 0;
constexpr int kUnassignedClass = -1;

// An expression that the filters compare with constants.
struct Operand {
  std::vector<std::string> constants;
  std::vector<int> constant_classes;  // Parallel to `constants`.
  std::vector<int> possible_classes = {kNullClass, 1};
  int assigned_class = kUnassignedClass;
};

// Has no negation. With an operand it is a comparison, and otherwise an AND or OR of its children.
struct Condition {
  bool is_conjunction = true;
  std::vector<Condition> children;
  const Operand* operand = nullptr;
  std::optional<size_t> constant_index;
  int accepted_results = 0;
};

// Unlike DeparseExpression, this never gives two different trees one text.
Result<std::string> FormatExpression(const ParseNode& node) {
  return sql::StoredExpression(node).Format();
}

bool IsConstant(const ParseNode& node) {
  bool has_column = false;
  sql::VisitParseMessages(node.base, [&](const ProtobufCMessage& message) {
    has_column |= message.descriptor == &pg_query__column_ref__descriptor;
  });
  return !has_column;
}

// Whether `node` is a literal other than NULL, with at most one cast.
bool IsNonNullLiteral(const ParseNode& node) {
  const ParseNode& value =
      node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST ? *node.type_cast->arg : node;
  return value.node_case == PG_QUERY__NODE__NODE_A_CONST && !value.a_const->isnull;
}

// Returns 0 for another operator than a comparison.
int GetAcceptedResults(std::string_view operator_name) {
  constexpr std::array<std::string_view, 6> kNames = {"<", "=", "<=", ">", "<>", ">="};
  const auto* name = std::ranges::find(kNames, operator_name);
  return name == kNames.end() ? 0 : static_cast<int>(name - kNames.begin()) + 1;
}

class OverlapSearch {
 public:
  OverlapSearch(MigrationSide& side, const SideTable& table) : side_(side), table_(table) {}

  Result<bool> CanBeSatisfied(const std::string& filter) {
    ASSIGN_OR_RETURN(const auto tree, sql::ParseTree::ParseExpression(filter));
    ASSIGN_OR_RETURN(const Condition condition,
                     ConvertNode(tree->GetExpression(), /*is_negated=*/false));
    for (auto& [text, operand] : operands_) RETURN_IF_ERROR(RankConstants(text, operand));
    return SearchAssignment(condition, operands_.begin());
  }

 private:
  using OperandMap = std::map<std::string, Operand>;  // By the text of the expression.

  // PostgreSQL prints this cast in the comparisons of a varchar column.
  const ParseNode& RemoveTextCast(const ParseNode& node) const {
    if (node.node_case != PG_QUERY__NODE__NODE_TYPE_CAST) return node;
    const PgQuery__TypeName& type = *node.type_cast->type_name;
    const ParseNode& argument = *node.type_cast->arg;
    if (argument.node_case != PG_QUERY__NODE__NODE_COLUMN_REF || type.n_array_bounds > 0 ||
        sql::GetStringValue(*type.names[0]) != "text")
      return node;
    const auto column = std::ranges::find(
        table_.columns, sql::GetStringValue(*argument.column_ref->fields[0]), &SideColumn::name);
    return column != table_.columns.end() && column->type.starts_with("character varying") &&
                   !column->type.ends_with(']')
               ? argument
               : node;
  }

  Result<Condition> MakeComparison(const ParseNode& operand_node, int accepted_results,
                                   std::optional<std::string> constant) {
    ASSIGN_OR_RETURN(const std::string text, FormatExpression(RemoveTextCast(operand_node)));
    Operand& operand = operands_[text];
    Condition condition{.operand = &operand, .accepted_results = accepted_results};
    if (constant) {
      condition.constant_index = operand.constants.size();
      operand.constants.push_back(*std::move(constant));
    }
    return condition;
  }

  // Returns the constants on the right of `expression`.
  Result<std::vector<std::string>> ListConstants(const PgQuery__AExpr& expression,
                                                 const ParseNode& right) {
    std::vector<std::string> constants;
    if (right.node_case == PG_QUERY__NODE__NODE_LIST) {
      for (const ParseNode* item : PARSE_LIST(*right.list, items)) {
        ASSIGN_OR_RETURN(constants.emplace_back(), FormatExpression(*item));
      }
      return constants;
    }
    ASSIGN_OR_RETURN(const std::string text, FormatExpression(right));
    if (expression.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP) return std::vector{text};
    ASSIGN_OR_RETURN(
        const auto rows,
        QueryUserTables(side_, {&table_},
                        fmt::format("SELECT quote_nullable(e) || '::' || "
                                    "format_type(pg_typeof(e)::oid, -1) FROM unnest({}) e",
                                    text),
                        1));
    for (const std::vector<std::string>& row : rows) constants.push_back(row[0]);
    return constants;
  }

  // Returns nullopt unless `expression` compares an operand with constants.
  Result<std::optional<Condition>> ConvertComparison(const PgQuery__AExpr& expression,
                                                     bool is_negated) {
    const std::optional<Condition> unknown;
    if (expression.lexpr == nullptr || expression.n_name != 1) return unknown;
    const ParseNode* left = expression.lexpr;
    const ParseNode* right = expression.rexpr;
    int results = GetAcceptedResults(sql::GetStringValue(*expression.name[0]));
    const auto mirror_results = [&] {
      results = (results & kEqual) | ((results & kLess) != 0 ? kGreater : 0) |
                ((results & kGreater) != 0 ? kLess : 0);
    };
    bool is_conjunction = true;
    bool is_range = false;
    switch (expression.kind) {
      case PG_QUERY__A__EXPR__KIND__AEXPR_OP:
        if (IsConstant(*left)) {
          std::swap(left, right);
          mirror_results();
        }
        break;
      case PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT:
        is_negated = !is_negated;
        [[fallthrough]];
      case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT: {
        if (IsConstant(*left)) std::swap(left, right);
        if (!IsNonNullLiteral(*right)) return unknown;  // RankConstants treats NULL as a value.
        ASSIGN_OR_RETURN(std::string constant, FormatExpression(*right));
        ASSIGN_OR_RETURN(
            Condition condition,
            MakeComparison(*left, is_negated ? kNotEqualOrNull : kEqual, std::move(constant)));
        return std::optional(std::move(condition));
      }
      case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL:
        break;
      case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY:
        is_conjunction = false;
        break;
      case PG_QUERY__A__EXPR__KIND__AEXPR_IN:
        is_conjunction = results != kEqual;
        break;
      case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN:
        is_negated = !is_negated;
        [[fallthrough]];
      case PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN:
        is_range = true;
        results = kEqual | kGreater;
        break;
      default:
        return unknown;
    }
    if (results == 0 || !IsConstant(*right)) return unknown;
    ASSIGN_OR_RETURN(const auto constants, ListConstants(expression, *right));
    Condition condition{.is_conjunction = is_conjunction != is_negated};
    for (const std::string& constant : constants) {
      ASSIGN_OR_RETURN(condition.children.emplace_back(),
                       MakeComparison(*left, is_negated ? results ^ kNotNull : results, constant));
      if (is_range) mirror_results();
    }
    return std::optional(std::move(condition));
  }

  // The result of such a test is never NULL.
  Result<Condition> ConvertBooleanTest(const PgQuery__BooleanTest& test, bool is_negated) {
    const PgQuery__BoolTestType type = test.booltesttype;
    const bool is_inverted = is_negated != (type == PG_QUERY__BOOL_TEST_TYPE__IS_NOT_TRUE ||
                                            type == PG_QUERY__BOOL_TEST_TYPE__IS_NOT_FALSE ||
                                            type == PG_QUERY__BOOL_TEST_TYPE__IS_NOT_UNKNOWN);
    if (type == PG_QUERY__BOOL_TEST_TYPE__IS_UNKNOWN ||
        type == PG_QUERY__BOOL_TEST_TYPE__IS_NOT_UNKNOWN)
      return MakeComparison(*test.arg, is_inverted ? kNotNull : kNull, {});
    const bool tests_false = type == PG_QUERY__BOOL_TEST_TYPE__IS_FALSE ||
                             type == PG_QUERY__BOOL_TEST_TYPE__IS_NOT_FALSE;
    return MakeComparison(*test.arg, is_inverted ? kNotEqualOrNull : kEqual,
                          tests_false ? "false" : "true");
  }

  // The result holds where `node` is true or, with `is_negated`, false.
  Result<Condition> ConvertNode(const ParseNode& node, bool is_negated) {
    if (node.node_case == PG_QUERY__NODE__NODE_BOOL_EXPR) {
      const PgQuery__BoolExpr& expression = *node.bool_expr;
      if (expression.boolop == PG_QUERY__BOOL_EXPR_TYPE__NOT_EXPR)
        return ConvertNode(*expression.args[0], !is_negated);
      Condition condition{.is_conjunction = (expression.boolop ==
                                             PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR) != is_negated};
      for (const ParseNode* argument : PARSE_LIST(expression, args)) {
        ASSIGN_OR_RETURN(condition.children.emplace_back(), ConvertNode(*argument, is_negated));
      }
      return condition;
    }
    if (node.node_case == PG_QUERY__NODE__NODE_NULL_TEST) {
      const bool is_null = node.null_test->nulltesttype == PG_QUERY__NULL_TEST_TYPE__IS_NULL;
      return MakeComparison(*node.null_test->arg, is_null != is_negated ? kNull : kNotNull, {});
    }
    if (node.node_case == PG_QUERY__NODE__NODE_BOOLEAN_TEST)
      return ConvertBooleanTest(*node.boolean_test, is_negated);
    if (node.node_case == PG_QUERY__NODE__NODE_A_EXPR) {
      ASSIGN_OR_RETURN(auto condition, ConvertComparison(*node.a_expr, is_negated));
      if (condition) return *std::move(condition);
    }
    return MakeComparison(node, kEqual, is_negated ? "false" : "true");
  }

  Status RankConstants(const std::string& text, Operand& operand) {
    if (operand.constants.empty()) return {};
    // The first row gives the constants the type and the collation of the operand.
    std::string values =
        fmt::format("(-1, (SELECT {} FROM {} LIMIT 0))", text, table_.FormatScan());
    for (size_t index = 0; index < operand.constants.size(); ++index)
      values += fmt::format(", ({}, {})", index, operand.constants[index]);
    ASSIGN_OR_RETURN(
        const auto rows,
        QueryUserTables(
            side_, {&table_},
            fmt::format("SELECT n, dense_rank() OVER (ORDER BY v), CASE WHEN pg_typeof(v)::text IN "
                        "('smallint', 'integer', 'bigint') THEN v::text END FROM (VALUES {}) "
                        "constants (n, v) WHERE n >= 0 ORDER BY 2",
                        values),
            3));
    operand.constant_classes.resize(operand.constants.size());
    std::optional<int64_t> previous_integer;
    for (const std::vector<std::string>& row : rows) {
      const int constant_class = 2 * std::stoi(row[1]);
      operand.constant_classes.at(std::stoul(row[0])) = constant_class;
      if (constant_class < operand.possible_classes.back()) continue;
      const auto integer = row[2].empty() ? std::nullopt : std::optional(std::stoll(row[2]));
      if (integer && previous_integer && *previous_integer + 1 == *integer)
        operand.possible_classes.pop_back();
      previous_integer = integer;
      operand.possible_classes.push_back(constant_class);
      operand.possible_classes.push_back(constant_class + 1);
    }
    return {};
  }

  // A comparison of an unassigned operand counts as true.
  bool EvaluateCondition(const Condition& condition) {
    ++evaluation_count_;
    if (condition.operand == nullptr) {
      const auto evaluate = [&](const Condition& child) { return EvaluateCondition(child); };
      return condition.is_conjunction ? std::ranges::all_of(condition.children, evaluate)
                                      : std::ranges::any_of(condition.children, evaluate);
    }
    const int value_class = condition.operand->assigned_class;
    if (value_class == kUnassignedClass) return true;
    const int constant_class = condition.constant_index
                                   ? condition.operand->constant_classes[*condition.constant_index]
                                   : value_class;
    const int result = value_class == kNullClass       ? kNull
                       : value_class == constant_class ? kEqual
                       : value_class < constant_class  ? kLess
                                                       : kGreater;
    return (result & condition.accepted_results) != 0;
  }

  // Returns whether classes of the operands from `next` can satisfy `condition`, or true at the
  // limit of the search.
  bool SearchAssignment(const Condition& condition, OperandMap::iterator next) {
    if (!EvaluateCondition(condition)) return false;
    if (next == operands_.end() || evaluation_count_ > kMaximumEvaluationCount) return true;
    Operand& operand = next->second;
    for (const int value_class : operand.possible_classes) {
      operand.assigned_class = value_class;
      if (SearchAssignment(condition, std::next(next))) return true;
    }
    operand.assigned_class = kUnassignedClass;
    return false;
  }

  MigrationSide& side_;
  const SideTable& table_;
  OperandMap operands_;
  int64_t evaluation_count_ = 0;
};

}  // namespace

std::string EscapeStringLiterals(std::string_view expression) {
  std::string result;
  while (!expression.empty()) {
    // A token is a quoted name or a literal, in which the quote is doubled, or else one character.
    const char quote = expression.front();
    size_t size = 0;
    while ((quote == '\'' || quote == '"') && expression.substr(size).starts_with(quote))
      size = std::min(expression.find(quote, size + 1), expression.size() - 1) + 1;
    const std::string token(expression.substr(0, std::max<size_t>(size, 1)));
    expression.remove_prefix(token.size());
    const bool is_ambiguous =
        quote == '\'' && token.find('\\') != std::string::npos && !result.ends_with('E');
    result += is_ambiguous ? 'E' + absl::StrReplaceAll(token, {{"\\", "\\\\"}}) : token;
  }
  return result;
}

std::vector<SideColumn> ListFilterColumns(const MigratedTable& migrated, bool omits_collated) {
  std::vector<SideColumn> columns = migrated.table->columns;
  const auto tree = sql::ParseTree::ParseExpression(migrated.FormatCondition());
  if (!tree.IsOk()) return columns;
  std::set<const ProtobufCMessage*> omitted_messages;
  std::set<std::string_view> names;
  sql::VisitParseMessages((*tree)->GetExpression().base, [&](const ProtobufCMessage& message) {
    if (omits_collated && message.descriptor == &pg_query__collate_clause__descriptor)
      sql::VisitParseMessages(
          message, [&](const ProtobufCMessage& inner) { omitted_messages.insert(&inner); });
    if (message.descriptor != &pg_query__column_ref__descriptor ||
        omitted_messages.contains(&message))
      return;
    for (const ParseNode* field :
         PARSE_LIST(reinterpret_cast<const PgQuery__ColumnRef&>(message), fields))
      names.insert(sql::GetStringValue(*field));
  });
  std::erase_if(columns, [&](const SideColumn& column) { return !names.contains(column.name); });
  return columns;
}

Result<bool> ProveFiltersDisjoint(MigrationSide& side, const SideTable& table,
                                  std::string_view first_filter, std::string_view second_filter) {
  const Result<bool> can_overlap =
      OverlapSearch(side, table)
          .CanBeSatisfied(fmt::format("({}) AND ({})", first_filter, second_filter));
  if (can_overlap.IsOk()) return !*can_overlap;
  // The server can lack an order, or a common type, for the constants.
  if (side.IsConnected()) return false;
  return can_overlap.GetStatus();
}

}  // namespace tallydb::cli
