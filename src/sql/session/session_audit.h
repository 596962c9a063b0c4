#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <utility>

#include "base/audit_log.h"
#include "sql/session/statement_cache.h"

namespace tallydb::sql {

class SessionContext;
struct AccessAuditOptions;

// Writes the audit records of one session.
class SessionAudit {
 public:
  explicit SessionAudit(SessionContext& context) : context_(context) {}

  // Audits a statement that defines objects, roles or privileges, and later its transaction's end.
  // Fails only if the wait for the audit spool is interrupted; the statement must then fail too.
  Status RecordDefinition(const ParsedStatement& statement, const Status& outcome);
  // Counts the session's successful audited statements that no rollback to a savepoint has undone.
  uint64_t GetStatementCount() const { return audited_statement_count_; }
  void RecordSavepointRollback(uint64_t savepoint_statement_count);
  // Suspends unless `outcome` is "rollback".
  void RecordTransactionEnd(std::string_view outcome, std::string_view gid = {}) {
    if (std::exchange(has_audited_statement_, false)) [[unlikely]]
      WriteTransactionEnd(outcome, gid);
  }
  // Adds the identity of the session to `fields`.
  void WriteRecord(std::string_view event, AuditFields fields,
                   AuditLevel level = AuditLevel::kChanges);

  void ReloadAccessOptions();
  // Call before a statement of the client runs.
  void RecordStatement(const ParsedStatement& statement) {
    if (access_options_) [[unlikely]]
      WriteSuperuserStatement(statement);
  }
  void RecordReplicationCommand(std::string_view text);
  // Call when a plan is authorized, before it reads or writes `tables`.
  void RecordAccess(std::span<const TableUse> tables) {
    if (access_options_) [[unlikely]]
      WriteTableAccess(tables);
  }
  void RecordUnplannedWrite(ObjectId table_id);
  // Audits `error` if it is a missing privilege.
  void RecordDenial(const Status& error);

 private:
  bool IsAuditedSuperuser() const;
  void WriteSuperuserStatement(const ParsedStatement& statement);
  void WriteTableAccess(std::span<const TableUse> tables);
  // Returns the client's current statement without its constants.
  std::string DescribeClientStatement() const;
  void WriteTransactionEnd(std::string_view outcome, std::string_view gid);
  // Returns once a crash of the process cannot lose the earlier records. Does not wait for stderr.
  Status WaitForSpool();

  SessionContext& context_;
  std::shared_ptr<const AccessAuditOptions> access_options_;  // Null unless they are enabled.
  bool has_audited_statement_ = false;
  uint64_t audited_statement_count_ = 0;
};

}  // namespace tallydb::sql
