// The part of BodyParser that reads the statements on cursors.

#include <algorithm>

#include "sql/plpgsql/body_parser.h"

namespace tallydb::sql::plpgsql {

bool BodyParser::IsAtCursorVariable() const {
  if (!tokens_.Peek().IsVariableName()) return false;
  DottedName names = {tokens_.Peek().text};
  if (tokens_.Peek(1).Is(".")) names.push_back(tokens_.Peek(2).text);
  const auto match = variables_.FindVariable(variables_.GetCurrentNames(), names);
  return match && variables_.GetVariable(match->variable).IsCursor();
}

Result<VariableIndex> BodyParser::ParseCursorVariable() {
  ASSIGN_OR_RETURN(const DottedName names, tokens_.ReadDottedName());
  ASSIGN_OR_RETURN(const VariableTable::Match match, ResolveVariable(names));
  if (variables_.GetVariable(match.variable).IsCursor()) return match.variable;
  return MakeError(StatusCode::kDatatypeMismatch,
                   "variable \"{}\" must be of type cursor or refcursor", fmt::join(names, "."));
}

Result<OpenStatement> BodyParser::ParseOpen() {
  OpenStatement open;
  ASSIGN_OR_RETURN(open.cursor, ParseCursorVariable());
  if (const auto bound = bound_cursors_.find(open.cursor); bound != bound_cursors_.end()) {
    return ParseCursorArguments(open.cursor, bound->second);
  }
  RETURN_IF_ERROR(ParseScrollOption());
  RETURN_IF_ERROR(tokens_.Expect("for"));
  ASSIGN_OR_RETURN(open.source, ParseQuerySource(";"));
  return open;
}

Result<OpenStatement> BodyParser::ParseCursorArguments(VariableIndex cursor,
                                                       const BoundCursor& definition) {
  const std::vector<VariableIndex>& parameters = definition.parameters;
  const auto make_error = [&](std::string_view problem) {
    return MakeError(StatusCode::kSyntaxError, "cursor \"{}\" {}",
                     variables_.GetVariable(cursor).name, problem);
  };
  OpenStatement open{cursor, std::vector<AssignStatement>(parameters.size()), {definition.query}};
  if (tokens_.Accept("(") == parameters.empty()) {
    return make_error(parameters.empty() ? "has no arguments" : "has arguments");
  }
  for (size_t index = 0; index < parameters.size(); ++index) {
    size_t parameter_index = index;
    if (tokens_.Peek().IsIdentifier() && tokens_.Peek(1).Is(":=")) {
      const std::string& name = tokens_.Read().text;
      tokens_.Read();
      const auto get_name = [&](VariableIndex other) { return variables_.GetVariable(other).name; };
      parameter_index = std::ranges::find(parameters, name, get_name) - parameters.begin();
      if (parameter_index == parameters.size()) {
        return make_error(fmt::format("has no argument named \"{}\"", name));
      }
    }
    AssignStatement& argument = open.arguments[parameter_index];
    if (argument.value.node != nullptr) return make_error("receives an argument more than once");
    argument.target = {parameters[parameter_index]};
    ASSIGN_OR_RETURN(argument.value, sql_.ReadExpression({")", ","}));
    if (tokens_.Read().Is(")") != (index + 1 == parameters.size())) {
      return make_error(fmt::format("takes {} arguments", parameters.size()));
    }
  }
  return open;
}

Result<FetchStatement> BodyParser::ParseFetch(bool is_move) {
  FetchStatement fetch;
  RETURN_IF_ERROR(ParseFetchDirection(fetch));
  ASSIGN_OR_RETURN(fetch.cursor, ParseCursorVariable());
  if (is_move) return fetch;
  if (fetch.is_all || (fetch.count && !fetch.is_relative)) {
    return Status(StatusCode::kFeatureNotSupported, "FETCH statement cannot return multiple rows");
  }
  RETURN_IF_ERROR(tokens_.Expect("into"));
  ASSIGN_OR_RETURN(const std::vector<DottedName> names, ParseNameList());
  ASSIGN_OR_RETURN(fetch.target, ResolveRowTarget(names));
  return fetch;
}

Status BodyParser::ParseFetchDirection(FetchStatement& fetch) {
  const auto accept_preposition = [&] { return tokens_.Accept("from") || tokens_.Accept("in"); };
  if (IsAtCursorVariable() || accept_preposition()) return {};
  for (const std::string_view direction : {"prior", "first", "last", "absolute", "backward"}) {
    if (tokens_.Accept(direction)) {
      return MakeUnsupportedError("moving a cursor in any direction but forward");
    }
  }
  if (tokens_.Peek(1).Is("into") || tokens_.Peek(1).Is(";")) return {};
  if (!tokens_.Accept("next")) {
    fetch.is_relative = tokens_.Accept("relative");
    if (!fetch.is_relative && tokens_.Accept("forward") && accept_preposition()) return {};
    fetch.is_all = !fetch.is_relative && tokens_.Accept("all");
    if (!fetch.is_all) {
      ASSIGN_OR_RETURN(fetch.count, sql_.ReadExpression({"from", "in"}));
    }
  }
  return accept_preposition() ? MakeOkStatus() : tokens_.MakeSyntaxError("expected FROM or IN");
}

}  // namespace tallydb::sql::plpgsql
