#include "sql/session/statement_classification.h"

#include <absl/hash/hash.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <string_view>

#include "sql/session/session_context.h"
#include "sql/session/statement_cache.h"
#include "sql/session/statement_statistics.h"
#include "transaction/statement_waiter.h"

namespace tallydb::sql {
namespace {

// Returns the size of the comment, quoted text, word or character at the start of `text`.
size_t MeasureLexeme(std::string_view text) {
  const auto measure_through = [&](std::string_view terminator, size_t offset) {
    return std::min(text.find(terminator, offset), text.size()) + terminator.size();
  };
  if (text.starts_with("--")) return measure_through("\n", 2);
  if (text.starts_with("/*")) return measure_through("*/", 2);
  if (text.front() == '\'' || text.front() == '"') return measure_through(text.substr(0, 1), 1);
  const auto word_end = std::ranges::find_if_not(
      text, [](char character) { return absl::ascii_isalnum(character) || character == '_'; });
  return std::max<size_t>(word_end - text.begin(), 1);
}

// Omits comments, white space and aliases, which select no lock. The result only chooses a queue,
// so nested comments, escape strings and dollar quotes need no exact treatment.
uint64_t HashSignificantText(std::string_view text) {
  uint64_t hash = 0;
  for (bool is_alias = false; !text.empty();) {
    const std::string_view lexeme = text.substr(0, MeasureLexeme(text));
    text.remove_prefix(lexeme.size());
    if (absl::ascii_isspace(lexeme.front()) || lexeme.starts_with("--") || lexeme.starts_with("/*"))
      continue;
    if (!is_alias) hash = absl::HashOf(hash, lexeme);
    is_alias = absl::EqualsIgnoreCase({lexeme.data(), lexeme.size()}, "as");
  }
  return hash;
}

}  // namespace

Status AdmitExecution(SessionContext& context, const ParsedStatement& statement,
                      absl::FunctionRef<uint64_t()> hash_arguments) {
  TransactionConnection& connection = context.GetTransactionConnection();
  if (connection.GetStatementAdmission().TryAdmitUnclassified()) [[likely]]
    return {};
  // Transaction commands release what the suspended statements wait for. Only the deferred work of
  // COMMIT and PREPARE TRANSACTION can pile up.
  const ParseNode& node = statement.GetNode();
  const bool is_transaction_command = node.node_case == PG_QUERY__NODE__NODE_TRANSACTION_STMT;
  if (is_transaction_command &&
      node.transaction_stmt->kind != PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT &&
      node.transaction_stmt->kind != PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_PREPARE)
    return {};
  return StatementWaiter(connection, context.MakeStatementOptions())
      .AdmitStatement(
          {.text_id = statement.GetIdentity()->query_id,
           .call_id = absl::HashOf(HashSignificantText(statement.GetText()), hash_arguments()),
           .is_administrator =
               context.GetCatalog().HasPrivilegesOfRole(context.GetRoleId(), kMonitorRoleId),
           .holds_locks = connection.HoldsAnyLock(),
           .ends_transaction = is_transaction_command});
}

Status AdmitAnalysis(SessionContext& context, const ParsedStatement& statement) {
  constexpr uint64_t kAnalysisArgumentHash = 1;  // Differs from that of an execution.
  if (!statement.IsQuery()) return {};
  return AdmitExecution(context, statement, [] { return kAnalysisArgumentHash; });
}

}  // namespace tallydb::sql
