#pragma once

// The recursive-descent parser of PL/pgSQL.

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/plpgsql/sql_reader.h"
#include "sql/plpgsql/syntax_tree.h"

namespace tallydb::sql::plpgsql {

// The properties of a routine that decide which statements its body can have.
struct BodyProperties {
  bool is_procedure = false;
  bool is_trigger = false;
  bool returns_void = false;
  bool returns_set = false;
  bool has_output_parameters = false;
};

class BodyParser {
 public:
  // `variables` has the parameters of the routine, and receives the variables of the body.
  BodyParser(TokenStream& tokens, VariableTable& variables, const Catalog& catalog,
             const BodyProperties& properties, BodySummary& summary)
      : tokens_(tokens),
        variables_(variables),
        catalog_(catalog),
        properties_(properties),
        summary_(summary),
        sql_(tokens, variables, properties.is_trigger, summary) {}

  Result<Program> ParseProgram();

 private:
  struct BoundCursor {
    std::vector<VariableIndex> parameters;
    EmbeddedQuery query;
  };
  using DottedName = std::vector<std::string_view>;

  // control_parser.cc: blocks, conditionals and loops.
  Status ParseCompilerOption(Program& program);
  // Stops before END, ELSE, ELSIF, WHEN or EXCEPTION.
  Result<StatementList> ParseStatementList();
  Result<Statement> ParseStatement();
  Status ParseControlStatement(Statement& statement);
  bool IsAtAssignment() const;
  // Returns an empty string if there is no label.
  Result<std::string> ParseLabel();
  Status ParseEndLabel(std::string_view label);
  Result<Block> ParseBlock(std::string_view label);
  Status ParseHandlers(Block& block);
  Result<StatusCode> ParseSqlStateLiteral();
  Result<Conditional> ParseIf();
  Result<Conditional> ParseCase();
  Status ParseLoop(std::string_view label, Statement& statement);
  Status ParseForRange(Loop& loop, Statement& statement);
  Result<IntegerRange> ParseIntegerRange(std::string_view first_text, bool is_reverse);
  Result<ArrayRange> ParseArrayRange();
  Result<ExitStatement> ParseExit(bool is_continue);

  // declaration_parser.cc: variables, their types, and references to them.
  VariableIndex DeclareVariable(Variable variable);
  Result<std::string> ParseNewName();
  Status ParseDeclaration(Block& block);
  Status ParseAlias(std::string_view name);
  Result<Declaration> ParseCursorDeclaration(const std::string& name);
  Status ParseScrollOption();
  Result<Variable> ParseVariableType(std::string name, Terminators terminators);
  Result<Variable> ResolveReferencedType(const DottedName& names, bool is_row_type) const;
  Result<VariableTable::Match> ResolveVariable(const DottedName& names) const;
  Result<Target> ResolveTarget(const DottedName& names) const;
  Result<Target> ParseTarget();
  Result<std::vector<DottedName>> ParseNameList();
  Result<RowTarget> ResolveRowTarget(std::span<const DottedName> names) const;
  Result<IntoClause> ParseIntoClause();

  // statement_parser.cc: the statements that contain no others.
  Status ParseSimpleStatement(Statement& statement);
  Result<AssignStatement> ParseAssignment();
  Status ParseReturn(Statement& statement);
  Result<RaiseStatement> ParseRaise();
  Status ParseRaiseMessage(RaiseStatement& raise);
  Result<AssertStatement> ParseAssert();
  Result<DiagnosticsStatement> ParseDiagnostics(bool is_stacked);
  Result<SqlStatement> ParseSqlStatement();
  Result<SqlStatement> ParseExecute();
  // Reads a statement, or EXECUTE with its USING list.
  Result<QuerySource> ParseQuerySource(std::string_view terminator);
  Result<TransactionStatement> ParseTransactionEnd(bool is_commit);

  // cursor_parser.cc
  Result<VariableIndex> ParseCursorVariable();
  bool IsAtCursorVariable() const;
  Result<OpenStatement> ParseOpen();
  Result<OpenStatement> ParseCursorArguments(VariableIndex cursor, const BoundCursor& definition);
  Result<FetchStatement> ParseFetch(bool is_move);
  Status ParseFetchDirection(FetchStatement& fetch);

  TokenStream& tokens_;
  VariableTable& variables_;
  const Catalog& catalog_;
  const BodyProperties properties_;
  BodySummary& summary_;
  SqlReader sql_;
  std::map<VariableIndex, BoundCursor> bound_cursors_;
  int nesting_depth_ = 0;
  int transaction_end_count_ = 0;  // The statements so far that can end the transaction.
};

}  // namespace tallydb::sql::plpgsql
