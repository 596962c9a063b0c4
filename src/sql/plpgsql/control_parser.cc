// The part of BodyParser that reads blocks, conditionals and loops.

#include "base/fiber.h"
#include "sql/analyzer/scope.h"
#include "sql/plpgsql/body_parser.h"
#include "sql/plpgsql/conditions.h"

namespace tallydb::sql::plpgsql {
namespace {

constexpr int kMaximumNestingDepth = 200;

}  // namespace

Result<Program> BodyParser::ParseProgram() {
  Program program;
  while (tokens_.Accept("#")) RETURN_IF_ERROR(ParseCompilerOption(program));
  ASSIGN_OR_RETURN(const std::string label, ParseLabel());
  program.block = {tokens_.Peek().line_number, "statement block"};
  ASSIGN_OR_RETURN(program.block.action, ParseBlock(label));
  tokens_.Accept(";");
  if (tokens_.Peek().kind != TokenKind::kEnd) return tokens_.MakeSyntaxError();
  return program;
}

Status BodyParser::ParseCompilerOption(Program& program) {
  if (tokens_.Accept("print_strict_params")) {
    program.prints_strict_parameters = tokens_.Accept("on");
    return program.prints_strict_parameters ? MakeOkStatus() : tokens_.Expect("off");
  }
  if (tokens_.Accept("option")) return MakeUnsupportedError("#option");
  RETURN_IF_ERROR(tokens_.Expect("variable_conflict"));
  if (tokens_.Accept("use_variable")) {
    variables_.SetConflictRule(NameConflictRule::kUseVariable);
  } else if (tokens_.Accept("use_column")) {
    variables_.SetConflictRule(NameConflictRule::kUseColumn);
  } else {
    RETURN_IF_ERROR(tokens_.Expect("error"));
    variables_.SetConflictRule(NameConflictRule::kError);
  }
  return {};
}

Result<StatementList> BodyParser::ParseStatementList() {
  const ScopedValue depth(nesting_depth_, nesting_depth_ + 1);
  RETURN_IF_ERROR(CheckStackDepth());
  if (nesting_depth_ > kMaximumNestingDepth) {
    return MakeError(StatusCode::kStatementTooComplex,
                     "PL/pgSQL statements are nested too deeply: the limit is {} levels",
                     kMaximumNestingDepth);
  }
  StatementList statements;
  while (true) {
    const Token& token = tokens_.Peek();
    if (!IsAtAssignment() && (token.Is("end") || token.Is("else") || token.Is("elsif") ||
                              token.Is("elseif") || token.Is("when") || token.Is("exception"))) {
      return statements;
    }
    if (!tokens_.Accept("null")) {
      ASSIGN_OR_RETURN(statements.emplace_back(), ParseStatement());
    }
    RETURN_IF_ERROR(tokens_.Expect(";"));
    YieldIfTimeSliceExpired();
  }
}

// A word that is not reserved is a variable, even if it is also a keyword, if one of these follows.
bool BodyParser::IsAtAssignment() const {
  const Token& next = tokens_.Peek(1);
  return tokens_.Peek().IsVariableName() &&
         (next.Is(":=") || next.Is("=") || next.Is("[") || next.Is("."));
}

Result<Statement> BodyParser::ParseStatement() {
  Statement statement{tokens_.Peek().line_number};
  if (IsAtAssignment()) {
    statement.name = "assignment";
    ASSIGN_OR_RETURN(statement.action, ParseAssignment());
  } else if (tokens_.Accept("if")) {
    statement.name = "IF";
    ASSIGN_OR_RETURN(statement.action, ParseIf());
  } else if (tokens_.Accept("case")) {
    statement.name = "CASE";
    ASSIGN_OR_RETURN(statement.action, ParseCase());
  } else if (tokens_.Peek().Is("exit") || tokens_.Peek().Is("continue")) {
    const bool is_continue = tokens_.Read().Is("continue");
    statement.name = is_continue ? "CONTINUE" : "EXIT";
    ASSIGN_OR_RETURN(statement.action, ParseExit(is_continue));
  } else {
    RETURN_IF_ERROR(ParseControlStatement(statement));
  }
  return statement;
}

Status BodyParser::ParseControlStatement(Statement& statement) {
  ASSIGN_OR_RETURN(const std::string label, ParseLabel());
  const Token& token = tokens_.Peek();
  statement.line_number = token.line_number;
  if (token.Is("declare") || token.Is("begin")) {
    statement.name = "statement block";
    ASSIGN_OR_RETURN(statement.action, ParseBlock(label));
    return {};
  }
  if (token.Is("loop") || token.Is("while") || token.Is("for") || token.Is("foreach")) {
    return ParseLoop(label, statement);
  }
  return label.empty() ? ParseSimpleStatement(statement) : tokens_.MakeSyntaxError();
}

Result<std::string> BodyParser::ParseLabel() {
  if (!tokens_.Accept("<<")) return "";
  ASSIGN_OR_RETURN(std::string label, tokens_.ReadIdentifier());
  RETURN_IF_ERROR(tokens_.Expect(">>"));
  return label;
}

Status BodyParser::ParseEndLabel(std::string_view label) {
  if (!tokens_.Peek().IsIdentifier()) return {};
  const std::string& end_label = tokens_.Read().text;
  if (end_label == label) return {};
  if (label.empty()) {
    return MakeError(StatusCode::kSyntaxError, "end label \"{}\" specified for unlabeled block",
                     end_label);
  }
  return MakeError(StatusCode::kSyntaxError, R"(end label "{}" differs from block's label "{}")",
                   end_label, label);
}

Result<Block> BodyParser::ParseBlock(std::string_view label) {
  variables_.BeginScope(label);
  Block block{.label = variables_.GetCurrentNames()};
  if (tokens_.Accept("declare")) {
    while (!tokens_.Peek().Is("begin")) {
      if (!tokens_.Accept("declare")) RETURN_IF_ERROR(ParseDeclaration(block));
    }
  }
  RETURN_IF_ERROR(tokens_.Expect("begin"));
  ASSIGN_OR_RETURN(block.body, ParseStatementList());
  if (tokens_.Accept("exception")) RETURN_IF_ERROR(ParseHandlers(block));
  RETURN_IF_ERROR(tokens_.Expect("end"));
  RETURN_IF_ERROR(ParseEndLabel(label));
  variables_.EndScope();
  return block;
}

Status BodyParser::ParseHandlers(Block& block) {
  summary_.has_exception_clause = true;
  block.sqlstate_variable =
      DeclareVariable({.name = "sqlstate", .type = {TypeId::kText}, .is_constant = true});
  block.message_variable =
      DeclareVariable({.name = "sqlerrm", .type = {TypeId::kText}, .is_constant = true});
  RETURN_IF_ERROR(tokens_.Expect("when"));
  do {
    ExceptionHandler& handler = block.handlers.emplace_back();
    do {
      ASSIGN_OR_RETURN(const std::string name, tokens_.ReadIdentifier());
      if (name == "others") {
        handler.has_others = true;
      } else if (name == "sqlstate") {
        ASSIGN_OR_RETURN(handler.conditions.emplace_back(), ParseSqlStateLiteral());
      } else {
        ASSIGN_OR_RETURN(const std::vector<StatusCode> codes, ResolveConditionName(name));
        handler.conditions.insert(handler.conditions.end(), codes.begin(), codes.end());
      }
    } while (tokens_.Accept("or"));
    RETURN_IF_ERROR(tokens_.Expect("then"));
    ASSIGN_OR_RETURN(handler.body, ParseStatementList());
  } while (tokens_.Accept("when"));
  return {};
}

Result<StatusCode> BodyParser::ParseSqlStateLiteral() {
  ASSIGN_OR_RETURN(const std::string text, tokens_.ReadString());
  if (const std::optional<StatusCode> code = ParseSqlState(text)) return *code;
  return MakeError(StatusCode::kSyntaxError, "invalid SQLSTATE code \"{}\"", text);
}

Result<Conditional> BodyParser::ParseIf() {
  Conditional conditional;
  do {
    Branch& branch = conditional.branches.emplace_back();
    ASSIGN_OR_RETURN(branch.condition, sql_.ReadExpression({"then"}));
    tokens_.Read();
    ASSIGN_OR_RETURN(branch.body, ParseStatementList());
  } while (tokens_.Accept("elsif") || tokens_.Accept("elseif"));
  if (tokens_.Accept("else")) {
    ASSIGN_OR_RETURN(conditional.else_body, ParseStatementList());
  }
  RETURN_IF_ERROR(tokens_.Expect("end"));
  RETURN_IF_ERROR(tokens_.Expect("if"));
  return conditional;
}

Result<Conditional> BodyParser::ParseCase() {
  Conditional conditional;
  const std::string operand_name = fmt::format("CASE operand {}", variables_.GetVariableCount());
  if (!tokens_.Peek().Is("when")) {
    AssignStatement& operand = conditional.operand.emplace();
    ASSIGN_OR_RETURN(operand.value, sql_.ReadExpression({"when"}));
    operand.target = {DeclareVariable({.name = operand_name, .has_dynamic_type = true})};
  }
  while (tokens_.Accept("when")) {
    Branch& branch = conditional.branches.emplace_back();
    ASSIGN_OR_RETURN(std::string text, sql_.ReadText({"then"}));
    if (conditional.operand) text = fmt::format("\"{}\" IN ({})", operand_name, text);
    ASSIGN_OR_RETURN(branch.condition, sql_.MakeExpression(text));
    tokens_.Read();
    ASSIGN_OR_RETURN(branch.body, ParseStatementList());
  }
  conditional.requires_match = !tokens_.Accept("else");
  ASSIGN_OR_RETURN(conditional.else_body, ParseStatementList());
  RETURN_IF_ERROR(tokens_.Expect("end"));
  RETURN_IF_ERROR(tokens_.Expect("case"));
  return conditional;
}

Status BodyParser::ParseLoop(std::string_view label, Statement& statement) {
  variables_.BeginScope(label, NameEntry::Kind::kLoopLabel);
  Loop& loop = statement.action.emplace<Loop>();
  loop.label = variables_.GetCurrentNames();
  statement.name = "LOOP";
  if (tokens_.Accept("while")) {
    statement.name = "WHILE";
    ASSIGN_OR_RETURN(std::get<WhileRange>(loop.range).condition, sql_.ReadExpression({"loop"}));
  } else if (tokens_.Accept("foreach")) {
    statement.name = "FOREACH over array";
    ASSIGN_OR_RETURN(loop.range, ParseArrayRange());
  } else if (tokens_.Accept("for")) {
    RETURN_IF_ERROR(ParseForRange(loop, statement));
  }
  RETURN_IF_ERROR(tokens_.Expect("loop"));
  const int initial_end_count = transaction_end_count_;
  ASSIGN_OR_RETURN(loop.body, ParseStatementList());
  loop.can_end_transaction = transaction_end_count_ != initial_end_count;
  RETURN_IF_ERROR(tokens_.Expect("end"));
  RETURN_IF_ERROR(tokens_.Expect("loop"));
  variables_.EndScope();
  return ParseEndLabel(label);
}

Status BodyParser::ParseForRange(Loop& loop, Statement& statement) {
  ASSIGN_OR_RETURN(const std::vector<DottedName> names, ParseNameList());
  RETURN_IF_ERROR(tokens_.Expect("in"));
  // A loop over integers or over a cursor declares its variable, after its expressions.
  const auto declare_variable = [&](TypeId type) -> Result<VariableIndex> {
    if (names.size() > 1 || names[0].size() > 1) {
      return MakeError(StatusCode::kSyntaxError, "{} FOR loop must have only one target variable",
                       type == TypeId::kRecord ? "cursor" : "integer");
    }
    return DeclareVariable({std::string(names[0][0]), {type}, type == TypeId::kRecord});
  };
  if (IsAtCursorVariable()) {
    statement.name = "FOR over cursor";
    ASSIGN_OR_RETURN(const VariableIndex cursor, ParseCursorVariable());
    if (!bound_cursors_.contains(cursor)) {
      return {StatusCode::kSyntaxError, "cursor FOR loop must use a bound cursor variable"};
    }
    CursorRange& range = loop.range.emplace<CursorRange>();
    ASSIGN_OR_RETURN(range.open, ParseCursorArguments(cursor, bound_cursors_.at(cursor)));
    ASSIGN_OR_RETURN(range.target.emplace_back().variable, declare_variable(TypeId::kRecord));
    return {};
  }
  QuerySource source;
  if (tokens_.Peek().Is("execute")) {
    statement.name = "FOR over EXECUTE statement";
    ASSIGN_OR_RETURN(source, ParseQuerySource("loop"));
  } else {
    const bool is_reverse = tokens_.Accept("reverse");
    ASSIGN_OR_RETURN(const std::string text, sql_.ReadText({"loop", ".."}));
    if (tokens_.Accept("..")) {
      statement.name = "FOR with integer loop variable";
      ASSIGN_OR_RETURN(loop.range, ParseIntegerRange(text, is_reverse));
      ASSIGN_OR_RETURN(std::get<IntegerRange>(loop.range).variable,
                       declare_variable(TypeId::kInt4));
      return {};
    }
    if (is_reverse) return {StatusCode::kSyntaxError, "cannot specify REVERSE in query FOR loop"};
    statement.name = "FOR over SELECT rows";
    ASSIGN_OR_RETURN(source.query, sql_.MakeStatement(text));
  }
  ASSIGN_OR_RETURN(RowTarget target, ResolveRowTarget(names));
  loop.range = QueryRange{std::move(target), std::move(source)};
  return {};
}

Result<IntegerRange> BodyParser::ParseIntegerRange(std::string_view first_text, bool is_reverse) {
  IntegerRange range{.is_reverse = is_reverse};
  ASSIGN_OR_RETURN(range.first, sql_.MakeExpression(first_text));
  ASSIGN_OR_RETURN(range.last, sql_.ReadExpression({"loop", "by"}));
  if (tokens_.Accept("by")) {
    ASSIGN_OR_RETURN(range.step, sql_.ReadExpression({"loop"}));
  }
  return range;
}

Result<ArrayRange> BodyParser::ParseArrayRange() {
  ArrayRange range;
  ASSIGN_OR_RETURN(const std::vector<DottedName> names, ParseNameList());
  ASSIGN_OR_RETURN(range.target, ResolveRowTarget(names));
  if (tokens_.Accept("slice")) {
    if (tokens_.Peek().kind != TokenKind::kInteger) return tokens_.MakeSyntaxError();
    const std::string& dimension_count = tokens_.Read().text;
    range.is_slice = dimension_count == "1";
    if (!range.is_slice && dimension_count != "0") {
      return MakeUnsupportedError("a multidimensional array");
    }
  }
  RETURN_IF_ERROR(tokens_.Expect("in"));
  RETURN_IF_ERROR(tokens_.Expect("array"));
  ASSIGN_OR_RETURN(range.array, sql_.ReadExpression({"loop"}));
  return range;
}

Result<ExitStatement> BodyParser::ParseExit(bool is_continue) {
  const std::string name = tokens_.Peek().IsIdentifier() ? tokens_.Read().text : "";
  Label label = variables_.GetCurrentNames();
  while (label != nullptr &&
         (name.empty() ? label->kind != NameEntry::Kind::kLoopLabel
                       : label->kind == NameEntry::Kind::kVariable || label->name != name)) {
    label = label->previous;
  }
  if (label == nullptr && name.empty()) {
    return Status(StatusCode::kSyntaxError,
                  is_continue ? "CONTINUE cannot be used outside a loop"
                              : "EXIT cannot be used outside a loop, unless it has a label");
  }
  if (label == nullptr) {
    return MakeError(
        StatusCode::kSyntaxError,
        "there is no label \"{}\" attached to any block or loop enclosing this statement", name);
  }
  if (is_continue && label->kind != NameEntry::Kind::kLoopLabel) {
    return MakeError(StatusCode::kSyntaxError, "block label \"{}\" cannot be used in CONTINUE",
                     name);
  }
  ExitStatement exit{label, is_continue};
  if (tokens_.Accept("when")) {
    ASSIGN_OR_RETURN(exit.condition, sql_.ReadExpression({";"}));
  }
  return exit;
}

}  // namespace tallydb::sql::plpgsql
