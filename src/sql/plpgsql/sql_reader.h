#pragma once

// Reads the SQL statements, expressions and type names that are embedded in a PL/pgSQL body.

#include <initializer_list>
#include <string>
#include <string_view>

#include "sql/plpgsql/body_summary.h"
#include "sql/plpgsql/token_stream.h"
#include "sql/routines/embedded_query.h"

namespace tallydb::sql::plpgsql {

// Keywords or symbols that end a piece of SQL when they are outside its parentheses and brackets.
using Terminators = std::initializer_list<std::string_view>;

// Each Read method stops before the terminator.
class SqlReader {
 public:
  SqlReader(TokenStream& tokens, VariableTable& variables, bool is_trigger, BodySummary& summary)
      : tokens_(tokens), variables_(variables), is_trigger_(is_trigger), summary_(summary) {}

  // The result is empty if the next token is a terminator.
  Result<std::string> ReadText(Terminators terminators);
  Result<EmbeddedQuery> ReadExpression(Terminators terminators);
  Result<EmbeddedQuery> ReadStatement(Terminators terminators);

  // These parse `text`, in which the currently visible variables can be used.
  Result<EmbeddedQuery> MakeExpression(std::string_view text) const;
  Result<EmbeddedQuery> MakeStatement(std::string_view text) const;

 private:
  Result<std::string> GetText(size_t begin_index, size_t end_index) const;
  bool IsTriggerArguments(size_t index) const;
  Status CheckLowerBoundIsUnused(size_t index) const;

  TokenStream& tokens_;
  VariableTable& variables_;
  const bool is_trigger_;
  BodySummary& summary_;
};

}  // namespace tallydb::sql::plpgsql
