// The part of BodyParser that reads the statements that contain no others.

#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/plpgsql/body_parser.h"
#include "sql/plpgsql/conditions.h"

namespace tallydb::sql::plpgsql {
namespace {

struct ErrorFieldNames {
  std::string_view raise_option;
  std::string_view diagnostics_item;
  ErrorField field;
};

constexpr ErrorFieldNames kErrorFieldNames[] = {
    {"errcode", "returned_sqlstate", nullptr},
    {"message", "message_text", &ErrorFields::message},
    {"detail", "pg_exception_detail", &ErrorFields::detail},
    {"hint", "pg_exception_hint", &ErrorFields::hint},
    {"", "pg_exception_context", &ErrorFields::context},
    {"column", "column_name", &ErrorFields::column_name},
    {"constraint", "constraint_name", &ErrorFields::constraint_name},
    {"datatype", "pg_datatype_name", &ErrorFields::data_type_name},
    {"table", "table_name", &ErrorFields::table_name},
    {"schema", "schema_name", &ErrorFields::schema_name},
};

constexpr std::pair<std::string_view, NoticeSeverity> kSeverityNames[] = {
    {"debug", NoticeSeverity::kDebug},     {"log", NoticeSeverity::kLog},
    {"info", NoticeSeverity::kInfo},       {"notice", NoticeSeverity::kNotice},
    {"warning", NoticeSeverity::kWarning},
};

Result<ErrorField> ReadErrorField(TokenStream& tokens, std::string_view ErrorFieldNames::*name) {
  for (const ErrorFieldNames& names : kErrorFieldNames) {
    if (tokens.Accept(names.*name)) return names.field;
  }
  return tokens.MakeSyntaxError(name == &ErrorFieldNames::raise_option
                                    ? "unrecognized RAISE statement option"
                                    : "unrecognized GET DIAGNOSTICS item");
}

std::vector<std::string> SplitRaiseFormat(std::string_view format) {
  std::vector<std::string> parts(1);
  for (size_t index = 0; index < format.size(); ++index) {
    if (format[index] != '%') {
      parts.back() += format[index];
    } else if (format.substr(index).starts_with("%%")) {
      parts.back() += format[++index];
    } else {
      parts.emplace_back();
    }
  }
  return parts;
}

Status CheckReturnValueIsAllowed(const BodyProperties& properties) {
  if (properties.is_procedure && !properties.has_output_parameters) {
    return {StatusCode::kSyntaxError, "RETURN cannot have a parameter in a procedure"};
  }
  const auto make_error = [](std::string_view reason) {
    return MakeError(StatusCode::kDatatypeMismatch, "RETURN cannot have a parameter in function {}",
                     reason);
  };
  if (properties.returns_set) {
    return make_error("returning set").WithHint("Use RETURN NEXT or RETURN QUERY.");
  }
  if (properties.returns_void) return make_error("returning void");
  return properties.has_output_parameters ? make_error("with OUT parameters") : MakeOkStatus();
}

}  // namespace

Status BodyParser::ParseSimpleStatement(Statement& statement) {
  const auto set_action = [&](std::string_view name, auto action) -> Status {
    statement.name = name;
    ASSIGN_OR_RETURN(statement.action, std::move(action));
    return {};
  };
  if (tokens_.Accept("return")) return ParseReturn(statement);
  if (tokens_.Accept("raise")) return set_action("RAISE", ParseRaise());
  if (tokens_.Accept("assert")) return set_action("ASSERT", ParseAssert());
  if (tokens_.Accept("execute")) return set_action("EXECUTE", ParseExecute());
  if (tokens_.Accept("open")) return set_action("OPEN", ParseOpen());
  if (tokens_.Accept("fetch")) return set_action("FETCH", ParseFetch(/*is_move=*/false));
  if (tokens_.Accept("move")) return set_action("MOVE", ParseFetch(/*is_move=*/true));
  if (tokens_.Accept("commit"))
    return set_action("COMMIT", ParseTransactionEnd(/*is_commit=*/true));
  if (tokens_.Accept("rollback")) {
    return set_action("ROLLBACK", ParseTransactionEnd(/*is_commit=*/false));
  }
  if (tokens_.Accept("get")) {
    const bool is_stacked = !tokens_.Accept("current") && tokens_.Accept("stacked");
    return set_action(is_stacked ? "GET STACKED DIAGNOSTICS" : "GET DIAGNOSTICS",
                      ParseDiagnostics(is_stacked));
  }
  if (tokens_.Accept("close")) {
    statement.name = "CLOSE";
    ASSIGN_OR_RETURN(statement.action.emplace<CloseStatement>().cursor, ParseCursorVariable());
  } else if (tokens_.Accept("perform")) {
    statement.name = "PERFORM";
    ASSIGN_OR_RETURN(const std::string text, sql_.ReadText({";"}));
    ASSIGN_OR_RETURN(EmbeddedQuery query, sql_.MakeStatement("SELECT " + text));
    statement.action = SqlStatement{.source = {std::move(query)}, .discards_rows = true};
  } else if (tokens_.Peek().Is("call") || tokens_.Peek().Is("do")) {
    statement.name = tokens_.Peek().Is("call") ? "CALL" : "DO";
    ++transaction_end_count_;
    ASSIGN_OR_RETURN(statement.action.emplace<CallStatement>().query, sql_.ReadStatement({";"}));
  } else if (tokens_.Peek().IsIdentifier()) {
    return set_action("SQL statement", ParseSqlStatement());
  } else {
    return tokens_.MakeSyntaxError();
  }
  return {};
}

Result<AssignStatement> BodyParser::ParseAssignment() {
  AssignStatement assignment;
  ASSIGN_OR_RETURN(assignment.target, ParseTarget());
  while (!tokens_.AcceptAssignmentOperator()) {
    TargetStep& step = assignment.target.steps.emplace_back();
    if (tokens_.Accept(".")) {
      ASSIGN_OR_RETURN(step.field_name, tokens_.ReadIdentifier());
      continue;
    }
    RETURN_IF_ERROR(tokens_.Expect("["));
    ASSIGN_OR_RETURN(const std::string text, sql_.ReadText({"]", ":"}));
    if (tokens_.Read().Is(":")) return MakeUnsupportedError("assignment to an array slice");
    ASSIGN_OR_RETURN(step.subscript, sql_.MakeExpression(text));
  }
  ASSIGN_OR_RETURN(assignment.value, sql_.ReadExpression({";"}));
  return assignment;
}

Status BodyParser::ParseReturn(Statement& statement) {
  const std::string_view word = tokens_.Peek().text;
  const bool is_variable =
      variables_.FindVariable(variables_.GetCurrentNames(), {&word, 1}).has_value();
  const bool is_keyword = properties_.returns_set || !is_variable;
  const bool is_query = is_keyword && tokens_.Accept("query");
  const bool is_next = is_keyword && !is_query && tokens_.Accept("next");
  statement.name = is_query ? "RETURN QUERY" : (is_next ? "RETURN NEXT" : "RETURN");
  if ((is_query || is_next) && !properties_.returns_set) {
    return MakeError(StatusCode::kDatatypeMismatch, "cannot use {} in a non-SETOF function",
                     statement.name);
  }
  if (is_query) {
    ASSIGN_OR_RETURN(statement.action.emplace<ReturnQueryStatement>().source,
                     ParseQuerySource(";"));
    return {};
  }
  ReturnStatement& action = statement.action.emplace<ReturnStatement>(is_next);
  Status value_error = is_next ? MakeOkStatus() : CheckReturnValueIsAllowed(properties_);
  if (is_next && properties_.has_output_parameters) {
    value_error = {StatusCode::kDatatypeMismatch,
                   "RETURN NEXT cannot have a parameter in function with OUT parameters"};
  }
  if (!value_error.IsOk()) return tokens_.Peek().Is(";") ? MakeOkStatus() : value_error;
  ASSIGN_OR_RETURN(action.value, sql_.ReadExpression({";"}));
  return {};
}

Result<RaiseStatement> BodyParser::ParseRaise() {
  RaiseStatement raise{.is_rethrow = tokens_.Peek().Is(";")};
  if (raise.is_rethrow) return raise;
  for (const auto& [name, severity] : kSeverityNames) {
    if (!raise.severity && tokens_.Accept(name)) raise.severity = severity;
  }
  if (!raise.severity) tokens_.Accept("exception");
  if (!tokens_.Peek().Is("using")) RETURN_IF_ERROR(ParseRaiseMessage(raise));
  if (!tokens_.Accept("using")) return raise;
  do {
    RaiseOption& option = raise.options.emplace_back();
    option.name = absl::AsciiStrToUpper(tokens_.Peek().text);
    ASSIGN_OR_RETURN(option.field, ReadErrorField(tokens_, &ErrorFieldNames::raise_option));
    if (!tokens_.AcceptAssignmentOperator()) return tokens_.MakeSyntaxError();
    ASSIGN_OR_RETURN(option.value, sql_.ReadExpression({";", ","}));
  } while (tokens_.Accept(","));
  return raise;
}

Status BodyParser::ParseRaiseMessage(RaiseStatement& raise) {
  if (tokens_.Accept("sqlstate")) {
    ASSIGN_OR_RETURN(raise.code, ParseSqlStateLiteral());
    raise.condition_name = FormatSqlState(*raise.code);
    return {};
  }
  if (tokens_.Peek().kind != TokenKind::kString) {
    ASSIGN_OR_RETURN(raise.condition_name, tokens_.ReadIdentifier());
    ASSIGN_OR_RETURN(const auto codes, ResolveConditionName(raise.condition_name));
    raise.code = codes.front();
    return {};
  }
  ASSIGN_OR_RETURN(const std::string format, tokens_.ReadString());
  raise.message_parts = SplitRaiseFormat(format);
  while (tokens_.Accept(",")) {
    ASSIGN_OR_RETURN(raise.arguments.emplace_back(), sql_.ReadExpression({";", ",", "using"}));
  }
  if (raise.arguments.size() + 1 == raise.message_parts.size()) return {};
  return MakeError(StatusCode::kSyntaxError, "too {} parameters specified for RAISE",
                   raise.arguments.size() < raise.message_parts.size() ? "few" : "many");
}

Result<AssertStatement> BodyParser::ParseAssert() {
  AssertStatement assertion;
  ASSIGN_OR_RETURN(assertion.condition, sql_.ReadExpression({";", ","}));
  if (tokens_.Accept(",")) {
    ASSIGN_OR_RETURN(assertion.message, sql_.ReadExpression({";"}));
  }
  return assertion;
}

Result<DiagnosticsStatement> BodyParser::ParseDiagnostics(bool is_stacked) {
  RETURN_IF_ERROR(tokens_.Expect("diagnostics"));
  DiagnosticsStatement diagnostics;
  do {
    DiagnosticsItem& item = diagnostics.items.emplace_back();
    ASSIGN_OR_RETURN(item.target, ParseTarget());
    const Variable& variable = variables_.GetVariable(item.target.variable);
    if (item.target.steps.empty() && variable.IsRow()) {
      return MakeError(StatusCode::kSyntaxError, "\"{}\" is not a scalar variable", variable.name);
    }
    if (!tokens_.AcceptAssignmentOperator()) return tokens_.MakeSyntaxError();
    const std::string name = absl::AsciiStrToUpper(tokens_.Peek().text);
    if (tokens_.Accept("row_count")) {
      item.kind = DiagnosticsItem::Kind::kRowCount;
    } else if (tokens_.Accept("pg_context")) {
      item.kind = DiagnosticsItem::Kind::kCallStack;
    } else {
      ASSIGN_OR_RETURN(item.field, ReadErrorField(tokens_, &ErrorFieldNames::diagnostics_item));
    }
    if (item.kind != DiagnosticsItem::Kind::kCallStack &&
        is_stacked != (item.kind == DiagnosticsItem::Kind::kErrorField)) {
      return MakeError(StatusCode::kSyntaxError,
                       "diagnostics item {} is not allowed in GET {} DIAGNOSTICS", name,
                       is_stacked ? "STACKED" : "CURRENT");
    }
  } while (tokens_.Accept(","));
  return diagnostics;
}

Result<SqlStatement> BodyParser::ParseSqlStatement() {
  SqlStatement statement;
  std::string text;
  while (true) {
    ASSIGN_OR_RETURN(const std::string part, sql_.ReadText({";", "into"}));
    text += text.empty() || part.empty() ? part : " " + part;
    const Token& previous = tokens_.GetToken(tokens_.GetIndex() - 1);
    if (!tokens_.Accept("into")) break;
    if (previous.Is("insert") || previous.Is("merge")) {
      text += " INTO";
    } else if (statement.into.target.empty()) {
      ASSIGN_OR_RETURN(statement.into, ParseIntoClause());
    } else {
      return tokens_.MakeSyntaxError("INTO specified more than once");
    }
  }
  ASSIGN_OR_RETURN(statement.source.query, sql_.MakeStatement(text));
  return statement;
}

Result<SqlStatement> BodyParser::ParseExecute() {
  summary_.has_dynamic_sql = true;
  SqlStatement statement{.source = {.is_dynamic = true}, .discards_rows = true};
  QuerySource& source = statement.source;
  ASSIGN_OR_RETURN(source.query, sql_.ReadExpression({";", "into", "using"}));
  while (true) {
    if (statement.into.target.empty() && tokens_.Accept("into")) {
      ASSIGN_OR_RETURN(statement.into, ParseIntoClause());
    } else if (source.parameters.empty() && tokens_.Accept("using")) {
      do {
        ASSIGN_OR_RETURN(source.parameters.emplace_back(), sql_.ReadExpression({";", ",", "into"}));
      } while (tokens_.Accept(","));
    } else {
      return statement;
    }
  }
}

Result<QuerySource> BodyParser::ParseQuerySource(std::string_view terminator) {
  QuerySource source{.is_dynamic = tokens_.Accept("execute")};
  summary_.has_dynamic_sql |= source.is_dynamic;
  ASSIGN_OR_RETURN(source.query, source.is_dynamic ? sql_.ReadExpression({terminator, "using"})
                                                   : sql_.ReadStatement({terminator}));
  if (!tokens_.Accept("using")) return source;
  do {
    ASSIGN_OR_RETURN(source.parameters.emplace_back(), sql_.ReadExpression({terminator, ","}));
  } while (tokens_.Accept(","));
  return source;
}

Result<TransactionStatement> BodyParser::ParseTransactionEnd(bool is_commit) {
  ++transaction_end_count_;
  TransactionStatement statement{is_commit};
  if (tokens_.Accept("and")) {
    statement.is_chained = !tokens_.Accept("no");
    RETURN_IF_ERROR(tokens_.Expect("chain"));
  }
  return statement;
}

}  // namespace tallydb::sql::plpgsql
