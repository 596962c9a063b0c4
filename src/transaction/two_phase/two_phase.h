#pragma once

// External two-phase commit: PREPARE TRANSACTION, its decisions and the lookups of a coordinator.

#include <absl/functional/function_ref.h>

#include <optional>
#include <string_view>
#include <vector>

#include "transaction/statement_scope.h"

namespace tallydb {

struct PrepareRequest {
  std::string_view gid;
  std::string_view owner;
  std::string_view database;
};

struct DecisionRequest {
  std::string_view gid;
  Decision decision = Decision::kCommit;
  std::string_view user;
  bool is_administrator = false;
};

enum class DecisionResult : uint8_t {
  kDecided,
  kAlreadyDecided,      // The same decision was made earlier; nothing was logged.
  kUnknownGidRejected,  // A rollback of an unknown gid stored an outcome; send a notice.
};

// Prepares the open transaction, and returns after the prepare is committed. In every case the
// transaction has ended.
Status PrepareTransaction(TransactionConnection& connection, const PrepareRequest& request,
                          const StatementOptions& options = {});
// Requires that no transaction is open. Every transient failure is kConnectionFailure.
Result<DecisionResult> DecidePreparedTransaction(TransactionConnection& connection,
                                                 const DecisionRequest& request,
                                                 const StatementOptions& options = {});

// A recovery scan: lists the newest state, whatever the statement's snapshot.
Result<std::vector<PreparedTransactionInfo>> ScanPreparedTransactions(StatementScope& statement);
// Visits a bounded number of the first outcomes in the statement's snapshot whose gids are in
// `remaining_gids`, and advances the start of that range past them. It is empty after the last
// page. The range of the single gid "a" ends at "a\x01".
Status VisitOutcomePage(StatementScope& statement, KeyRange& remaining_gids,
                        absl::FunctionRef<Status(OutcomeInfo)> visit);

}  // namespace tallydb
