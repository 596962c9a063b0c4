#include "sql/plpgsql/sql_reader.h"

#include <algorithm>

namespace tallydb::sql::plpgsql {
namespace {

bool IsAnyOf(const Token& token, Terminators candidates) {
  return std::ranges::any_of(candidates, [&](std::string_view text) { return token.Is(text); });
}

}  // namespace

Result<std::string> SqlReader::ReadText(Terminators terminators) {
  const size_t begin_index = tokens_.GetIndex();
  for (int depth = 0; depth > 0 || !IsAnyOf(tokens_.Peek(), terminators); tokens_.Read()) {
    const Token& token = tokens_.Peek();
    if (IsAnyOf(token, {"(", "["})) ++depth;
    if (IsAnyOf(token, {")", "]"})) --depth;
    if (depth >= 0 && token.kind != TokenKind::kEnd && !token.Is(";")) continue;
    if (depth != 0) return tokens_.MakeSyntaxError("mismatched parentheses");
    return tokens_.MakeSyntaxError(fmt::format("missing \"{}\"", *terminators.begin()));
  }
  return GetText(begin_index, tokens_.GetIndex());
}

Result<EmbeddedQuery> SqlReader::ReadExpression(Terminators terminators) {
  ASSIGN_OR_RETURN(const std::string text, ReadText(terminators));
  return MakeExpression(text);
}

Result<EmbeddedQuery> SqlReader::ReadStatement(Terminators terminators) {
  ASSIGN_OR_RETURN(const std::string text, ReadText(terminators));
  return MakeStatement(text);
}

Result<EmbeddedQuery> SqlReader::MakeExpression(std::string_view text) const {
  if (text.empty()) return tokens_.MakeSyntaxError("missing expression");
  ASSIGN_OR_RETURN(EmbeddedQuery query,
                   MakeStatement(fmt::format("{}{}", EmbeddedQuery::kExpressionPrefix, text)));
  const PgQuery__SelectStmt& select = *query.node->select_stmt;
  if (select.op != PG_QUERY__SET_OPERATION__SETOP_NONE || select.into_clause != nullptr) {
    return MakeError(StatusCode::kSyntaxError, "syntax error in expression \"{}\"", text);
  }
  query.is_expression = true;
  return query;
}

Result<EmbeddedQuery> SqlReader::MakeStatement(std::string_view text) const {
  ASSIGN_OR_RETURN(auto tree, ParseEmbeddedText(text));
  if (tree->GetStatementCount() != 1) return tokens_.MakeSyntaxError("missing SQL statement");
  summary_.trees.push_back(tree);
  const ParseNode& node = tree->GetStatement(0);
  return EmbeddedQuery{std::move(tree), &node, variables_.GetCurrentNames(), variables_.AddQuery()};
}

// The subscripts of TG_ARGV start at 0 and those of every array value at 1, so the text adds 1.
Result<std::string> SqlReader::GetText(size_t begin_index, size_t end_index) const {
  std::string text;
  std::vector<bool> are_subscripts_shifted;  // For each open bracket.
  size_t offset = tokens_.GetToken(begin_index).begin_offset;
  for (size_t index = begin_index; index < end_index; ++index) {
    const Token& token = tokens_.GetToken(index);
    if (token.Is("]") && !are_subscripts_shifted.empty()) {
      if (are_subscripts_shifted.back()) text += ")::int + 1";
      are_subscripts_shifted.pop_back();
    }
    if (token.Is(":") && !are_subscripts_shifted.empty() && are_subscripts_shifted.back()) {
      return MakeUnsupportedError("a slice of TG_ARGV");
    }
    text.append(tokens_.GetSource(), offset, token.end_offset - offset);
    offset = token.end_offset;
    if (token.Is("[")) {
      are_subscripts_shifted.push_back(index > begin_index && IsTriggerArguments(index - 1));
      if (are_subscripts_shifted.back()) text += '(';
    } else if (IsTriggerArguments(index) && !tokens_.GetToken(index + 1).Is("[")) {
      RETURN_IF_ERROR(CheckLowerBoundIsUnused(index));
    }
  }
  return text;
}

bool SqlReader::IsTriggerArguments(size_t index) const {
  const Token& token = tokens_.GetToken(index);
  if (!is_trigger_ || !token.IsIdentifier()) return false;
  const std::string_view name = token.text;
  const auto match = variables_.FindVariable(variables_.GetCurrentNames(), {&name, 1});
  return match && variables_.GetVariable(match->variable).is_zero_based;
}

Status SqlReader::CheckLowerBoundIsUnused(size_t index) const {
  const Token& previous = tokens_.GetToken(index - 1);
  if (tokens_.GetToken(index + 1).Is("is") && !tokens_.GetToken(index + 2).Is("distinct") &&
      !tokens_.GetToken(index + 3).Is("distinct")) {
    return {};
  }
  if (IsAnyOf(previous, {"array", "-", "?|", "?&", "@>", "<@", "&&"})) return {};
  if (previous.Is("(") && IsAnyOf(tokens_.GetToken(index - 2),
                                  {"any", "all", "unnest", "array_to_string", "array_length",
                                   "cardinality", "to_json", "to_jsonb"})) {
    return {};
  }
  return MakeUnsupportedError("this use of TG_ARGV as a whole array")
      .WithHint("Use its elements, or ARRAY(SELECT unnest(TG_ARGV)), whose subscripts start at 1.");
}

}  // namespace tallydb::sql::plpgsql
