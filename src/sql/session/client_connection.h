#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {

// One field of a RowDescription message.
struct FieldDescription {
  std::string_view name;
  uint32_t table_oid = 0;
  int16_t column_number = 0;
  uint32_t type_oid = 0;
  int16_t type_size_bytes = -1;
  int32_t type_modifier = -1;
  bool is_binary = false;
};

// What a session needs from the wire protocol. A Send method appends one message to the output
// buffer. Before buffered output is written to the socket, the connection must call
// Session::WaitForReplyBarrier. A method that returns Status can suspend the fiber.
class ClientConnection {
 public:
  virtual ~ClientConnection() = default;

  virtual void SendParameterDescription(std::span<const uint32_t> type_oids) = 0;
  virtual void SendRowDescription(std::span<const FieldDescription> fields) = 0;
  virtual void SendNoData() = 0;
  virtual void SendCommandComplete(std::string_view tag) = 0;
  virtual void SendEmptyQueryResponse() = 0;
  virtual void SendPortalSuspended() = 0;
  virtual void SendNotice(NoticeSeverity severity, const ErrorFields& fields) = 0;
  // Sends the buffered messages if that needs no wait, or if the buffer is large.
  virtual Status FlushNotices() = 0;
  virtual void SendParameterStatus(std::string_view name, std::string_view value) = 0;
  virtual void SendNotification(int32_t process_id, std::string_view channel,
                                std::string_view payload) = 0;

  // Each Begin method starts a message and returns the output buffer. The caller appends the whole
  // message body, without suspending, and calls FinishMessage, which sets the length and, if the
  // buffer is large, flushes it.
  virtual std::string& BeginDataRow() = 0;
  virtual std::string& BeginCopyData() = 0;
  virtual Status FinishMessage() = 0;

  virtual void SendCopyOutResponse(int column_count, bool is_binary) = 0;
  virtual void SendCopyDone() = 0;
  // Sends CopyInResponse and flushes.
  virtual Status BeginCopyIn(int column_count, bool is_binary) = 0;
  // Returns the next non-empty CopyData body, valid until the next call, or an empty view after
  // CopyDone. CopyFail is kQueryCanceled. If the session stops reading after an error, the
  // connection discards the remaining COPY messages.
  virtual Result<std::string_view> ReadCopyData() = 0;
  // Sends CopyBothResponse and flushes. ReadCopyData then reads the client's messages.
  virtual Status BeginCopyBoth() = 0;
  // Returns whether a message for ReadCopyData has begun to arrive. Does not suspend.
  virtual Result<bool> PollCopyData() = 0;
  // Waits for the reply barrier, and writes all buffered messages.
  virtual Status FlushOutput() = 0;
  // While a flush waits for the client, `callback` runs after each event and second, in place of
  // the write timeout. It can read CopyData, but must send nothing. Its error ends the connection.
  virtual void SetWriteWaitCallback(const std::function<Status()>* /*callback*/) {}

  // Reports that the current statement fails because the node is not the primary.
  virtual void RecordRefusedWrite() {}
  // Makes `error` end the connection when the current message has been handled.
  virtual void EndConnection(const Status& /*error*/) {}
};

}  // namespace tallydb::sql
