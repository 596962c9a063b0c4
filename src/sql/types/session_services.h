#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "sql/types/type.h"

namespace tallydb::sql {

class Catalog;
class RoutineCaller;  // sql/evaluator/routine_caller.h
class SystemState;    // sql/system/system_state.h

// In ascending order. A client always receives kInfo.
enum class NoticeSeverity : uint8_t { kDebug, kLog, kNotice, kWarning, kInfo };

// Collects the names of the custom settings that the session reads.
struct SettingReads {
  static constexpr size_t kMaximumNameCount = 64;

  std::set<std::string> names;    // In lower case. Incomplete if there are kMaximumNameCount.
  SettingReads* outer = nullptr;  // Gets the same names.
};

// What functions and system views need from the session that runs them. Any call can suspend the
// calling fiber.
class SessionServices {
 public:
  struct AdvisoryLock {
    int64_t key = 0;
    bool is_key_pair = false;  // `key` holds two int4 keys, which are a separate key space.
    bool is_shared = false;
    bool is_transaction_scoped = false;
  };

  struct SequenceState {
    int64_t last_value = 0;
    bool is_called = false;
  };

  virtual ~SessionServices() = default;

  // Returns the catalog as the current statement sees it.
  virtual const Catalog& GetCatalog() = 0;
  virtual SystemState& GetSystemState() = 0;
  virtual RoutineCaller& GetRoutineCaller() = 0;

  // Text input and output of regclass and the other oid aliases. sql/names/object_names.h has
  // the implementations, which need only the catalog.
  virtual Result<Oid> ResolveObjectName(TypeId alias_type, std::string_view name) = 0;
  // A null `catalog` selects that of the session.
  virtual std::string FormatObjectName(TypeId alias_type, Oid oid, const Catalog* catalog) = 0;

  // current_user, the role whose privileges apply. Both call RoutineCaller::RecordRoleRead.
  virtual std::string_view GetUserName() = 0;
  virtual Oid GetCurrentRoleId() = 0;
  virtual std::string_view GetSessionUserName() = 0;
  virtual std::string_view GetDatabaseName() = 0;
  virtual int32_t GetProcessId() = 0;
  virtual std::string GetClientQuery() = 0;  // current_query
  // Fails with 42704 if the setting does not exist.
  virtual Result<std::string> GetSetting(std::string_view name) = 0;
  // The innermost collector of GetSetting, or null.
  virtual SettingReads*& GetSettingReads() = 0;
  // Returns equal results for two states only if their roles and all their settings are equal,
  // except for the custom settings that are not in `custom_names`.
  virtual std::string EncodeSettings(const std::set<std::string>& custom_names) = 0;
  // A missing `value` restores the default.
  virtual Status SetSetting(std::string_view name, std::optional<std::string_view> value,
                            bool is_local) = 0;

  // nextval, currval (lastval if `sequence` is missing) and setval, with their privilege checks.
  virtual Result<int64_t> AdvanceSequence(Oid sequence) = 0;
  // The default of an identity column, which needs no privilege on its sequence.
  virtual Result<int64_t> AdvanceIdentitySequence(Oid sequence) = 0;
  // Needs SELECT or, if `accepts_usage`, USAGE.
  virtual Result<SequenceState> ReadSequence(Oid sequence, bool accepts_usage) = 0;
  virtual Result<int64_t> GetCurrentSequenceValue(std::optional<Oid> sequence) = 0;
  virtual Status SetSequenceValue(Oid sequence, int64_t value, bool is_called) = 0;

  // Returns false if the lock is unavailable and !should_wait.
  virtual Result<bool> AcquireAdvisoryLock(const AdvisoryLock& lock, bool should_wait) = 0;
  // Releases one acquisition of a session-scoped lock. Returns false if the session has none.
  virtual bool ReleaseAdvisoryLock(const AdvisoryLock& lock) = 0;
  virtual void ReleaseAllAdvisoryLocks() = 0;

  // Yields if the time slice has expired. Fails on a cancel request or a statement timeout.
  virtual Status CheckInterrupts() = 0;
  // pg_sleep. Fails on a cancel request or a statement timeout.
  virtual Status SleepFor(std::chrono::nanoseconds duration) = 0;
  // pg_cancel_backend and pg_terminate_backend. Returns false if there is no such connection.
  virtual Result<bool> SignalConnection(int32_t process_id, bool should_terminate) = 0;

  // pg_notify and pg_listening_channels.
  virtual Status AddNotification(std::string_view channel, std::string_view payload) = 0;
  virtual std::vector<std::string> ListChannels() = 0;

  // See TransactionConnection::RegisterRandomUuid.
  virtual void RegisterRandomUuid(std::span<char, 16> uuid) = 0;

  // Audits a write that is in no plan's list of tables: the action of a foreign key, or TRUNCATE.
  virtual void RecordUnplannedWrite(Oid table_id) = 0;

  virtual bool IsInRecovery() = 0;
  // Returns nullopt if the transaction has no id and `should_assign` is false.
  virtual Result<std::optional<uint64_t>> GetTransactionId(bool should_assign) = 0;
  // Returns the result of pg_xact_status.
  virtual Result<std::optional<std::string_view>> GetTransactionStatus(uint64_t transaction_id) = 0;
  virtual LogIndex GetLastCommitIndex() = 0;        // Of this connection; 0 if there is none.
  virtual Result<LogIndex> GetAppliedIndex() = 0;   // Of the statement's snapshot.
  virtual Status WaitForIndex(LogIndex index) = 0;  // Until `index` is visible on this node.
};

}  // namespace tallydb::sql
