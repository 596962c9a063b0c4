#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/prefetch_list.h"
#include "sql/session/portal.h"
#include "sql/session/session_routine_host.h"

namespace tallydb::sql {

// A Bind message has no result format, one for all columns, or one for each.
Status CheckResultFormatCount(size_t format_count, size_t column_count);

// Runs the statements of one session and sends their results. The simple and the extended protocol
// both go through a portal. After an error the caller calls AbortTransaction.
class StatementRunner {
 public:
  explicit StatementRunner(SessionContext& context)
      : context_(context), portals_(context), routine_host_(context, *this) {
    context.GetSystemState().SetStatementRunner(*this);
  }

  PortalTable& GetPortals() { return portals_; }
  const PortalTable& GetPortals() const { return portals_; }
  const auto& GetNamedStatements() const { return named_statements_; }

  // The unnamed statement can be replaced; the others cannot.
  Status AddStatement(std::string_view name, ParsedStatementPointer parsed);
  Result<std::shared_ptr<PreparedStatement>> FindStatement(std::string_view name);
  void RemoveStatement(std::string_view name);
  // Call when the session becomes idle; see EvictableStatement.
  void UnloadLargeStatements();

  // Fails if the transaction block has failed and `statement` (which can be null) does not end it.
  Status CheckStatementIsAllowed(const ParsedStatement* statement) const;

  // Sends RowDescription or NoData, in the formats of `portal`. If that is null,
  // ParameterDescription precedes it.
  Status SendDescription(const PreparedStatement& statement, const Portal* portal);
  // Requires a started portal. Sends nothing if its statement returns no rows.
  Status SendRowDescription(const Portal& portal);

  // The next two must be called from Portal::Run.
  // Runs a utility statement, or makes a query ready to produce rows, unless the portal has
  // started. It can be nested in another statement, and need not belong to GetPortals.
  Status Start(Portal& portal);
  // Must precede the planning of a client's statement; see UpdateIndexBindings.
  Status UpdateBindingsBeforeWrite(const ParseNode& node);
  // Returns the number of rows sent. The portal is kFinished unless `maximum_row_count` is reached.
  Result<uint64_t> SendRows(Portal& portal, uint64_t maximum_row_count);

  using CommandTag = fmt::basic_memory_buffer<char, 32>;
  static CommandTag MakeCommandTag(const Portal& portal, uint64_t sent_row_count);

  // Commits unless the session is in a transaction block.
  Status CommitImplicitTransaction();
  void AbortTransaction();

  void ListHotMemory(PrefetchList& list) const;

 private:
  using ColumnList = std::vector<ResultColumn>;

  // Returns nullptr if the statement returns no rows. `storage` can hold the result.
  Result<const ColumnList*> DescribeResult(const PreparedStatement& statement, ColumnList& storage);
  Status SendColumns(const ColumnList& columns, const Portal* portal);
  Status SendRow(const Portal& portal, const ColumnList& columns, std::span<const Value> row);

  // In utility_statements.cc. Those that return a string return the command tag.
  Result<std::string> ExecuteUtility(Portal& portal);
  Status StartPreparedStatement(Portal& portal, const PgQuery__ExecuteStmt& statement);
  Result<std::string> Prepare(const ParsedStatement& parsed);
  Result<std::string> Deallocate(const PgQuery__DeallocateStmt& statement);
  Result<std::string> RunDiscard(const PgQuery__DiscardStmt& statement);
  Result<std::string> DeclareCursor(const Portal& portal);
  Result<std::string> FetchFromCursor(Portal& portal, const PgQuery__FetchStmt& statement);
  Result<std::string> CloseCursor(const PgQuery__ClosePortalStmt& statement);

  SessionContext& context_;
  PortalTable portals_;
  SessionRoutineHost routine_host_;
  std::shared_ptr<PreparedStatement> unnamed_statement_;
  absl::flat_hash_map<std::string, std::shared_ptr<PreparedStatement>> named_statements_;
  std::vector<std::weak_ptr<PreparedStatement>> loaded_large_statements_;
};

}  // namespace tallydb::sql
