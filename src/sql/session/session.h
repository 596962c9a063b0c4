#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "base/clock.h"
#include "base/prefetch_list.h"
#include "base/status.h"
#include "sql/types/character_encoding.h"

namespace tallydb::sql {

// The status byte of ReadyForQuery.
enum class TransactionStatus : char { kIdle = 'I', kInBlock = 'T', kFailed = 'E' };

// The fields of a Bind message. The format lists have zero, one or all entries, as on the wire.
struct BindRequest {
  std::string_view portal_name;
  std::string_view statement_name;
  std::span<const int16_t> parameter_formats;
  std::span<const std::optional<std::string_view>> parameter_values;
  std::span<const int16_t> result_formats;
  // True if the client has already sent an Execute without a row limit for this portal, with at
  // most a Describe of it in between. It then cannot observe when the snapshot is taken.
  bool is_executed_next = false;
};

// The SQL state of one connection; Database::OpenSession creates it. One fiber at a time calls it,
// and every method that returns Status can suspend. Arguments must stay valid until the call
// returns, however many messages COPY FROM reads meanwhile.
//
// The session sends the messages of ClientConnection. The caller sends ParseComplete,
// BindComplete, CloseComplete, ErrorResponse and ReadyForQuery. When a method returns an error, the
// session has already aborted the transaction. The destructor rolls back and does not suspend.
class Session {
 public:
  virtual ~Session() = default;

  // Runs a Query message, including the commit of its implicit transaction.
  virtual Status ExecuteSimpleQuery(std::string_view text) = 0;

  virtual Status Parse(std::string_view statement_name, std::string_view text,
                       std::span<const uint32_t> parameter_type_oids) = 0;
  virtual Status Bind(const BindRequest& request) = 0;
  virtual Status DescribeStatement(std::string_view statement_name) = 0;
  virtual Status DescribePortal(std::string_view portal_name) = 0;
  // A `maximum_row_count` of 0 is unlimited.
  virtual Status Execute(std::string_view portal_name, uint32_t maximum_row_count) = 0;
  virtual void CloseStatement(std::string_view statement_name) = 0;
  virtual void ClosePortal(std::string_view portal_name) = 0;
  // Commits the implicit transaction, if there is one.
  virtual Status Sync() = 0;
  // Aborts the transaction after an error that the caller found, such as a malformed message.
  virtual void AbortTransaction() = 0;

  // Call from a fiber after the last message. Can suspend.
  virtual void DropTemporaryObjects() {}

  // Call before every ReadyForQuery, the first included. Sends the parameters that changed.
  virtual TransactionStatus FinishCommandCycle() = 0;

  // Buffers the notifications that have arrived, unless a command cycle or transaction is open.
  virtual void SendNotifications() {}
  // The session converts statements, parameters and rows; the caller converts the other messages.
  virtual const CharacterEncoding* GetClientEncoding() const { return nullptr; }

  // Commits return when they are sequenced, and statements can read sequenced rows, so buffered
  // replies can describe state that is not durable yet. Call this before every socket write; it
  // returns at once if no reply depends on such state. After an error the outcome is unknown:
  // discard all buffered output and close the connection, after sending at most that error.
  virtual Status WaitForReplyBarrier() = 0;
  // The same wait without a fiber. The callback runs on the calling event loop, never inline; until
  // then the session must be neither used nor destroyed.
  virtual bool IsReplyBarrierPassed() = 0;
  virtual void NotifyAtReplyBarrier(absl::AnyInvocable<void(Status)> callback) = 0;
  // As ReplyBarrier::SetPrefersEntryConfirmation.
  virtual void SetPrefersEntryConfirmation(bool /*prefers_entry*/) {}

  // These add the private memory that the release of a reply accesses, and the further memory of a
  // short transaction.
  virtual void ListReplyMemory(PrefetchList& /*list*/) const {}
  virtual void ListHotMemory(PrefetchList& /*list*/) const {}

  // True while other transactions are queued behind a row lock of this one.
  virtual bool HoldsContendedLock() const = 0;
  // True from the first statement of a transaction, implicit or not, until its end.
  virtual bool HasOpenTransaction() const = 0;
  // True after a commit, a prepare or a decision, until FinishCommandCycle.
  virtual bool HasCommittedInCycle() const { return false; }

  // If the next message is not complete within this time, send MakeIdleTimeoutError as FATAL
  // and close the connection. Zero is unlimited.
  virtual Duration GetIdleTimeout() const = 0;
  virtual Status MakeIdleTimeoutError() const = 0;

  // The process ID of BackendKeyData and pg_backend_pid: unique among the open sessions.
  virtual int32_t GetProcessId() const = 0;
  // Thread-safe. Makes the running statement, if there is one, fail with kQueryCanceled.
  virtual void Cancel() = 0;
  // Call after a wait for the next message: no statement was running.
  virtual void DiscardCancellation() = 0;
  virtual bool IsSuperuser() const = 0;
};

// True if `status` must be sent as FATAL and the connection closed.
inline bool IsFatalError(const Status& status) {
  if (!status.IsOk() && status.GetFields().is_user_defined) return false;
  const StatusCode code = status.GetCode();
  return code == StatusCode::kConnectionFailure ||
         code == StatusCode::kTransactionResolutionUnknown || code == StatusCode::kAdminShutdown;
}

}  // namespace tallydb::sql
