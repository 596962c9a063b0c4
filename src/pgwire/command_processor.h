#pragma once

#include <cstddef>
#include <memory>
#include <optional>

#include "base/coding.h"
#include "pgwire/backend_messages.h"
#include "pgwire/message_stream.h"
#include "pgwire/withheld_commands.h"
#include "sql/session/database.h"

namespace tallydb::pgwire {

Status MakeFormerPrimaryError();

// The protocol after authentication: simple queries, extended queries and COPY. It translates
// between the messages of `stream` and the calls of one sql::Session. Every byte that it writes to
// the socket has passed the session's reply barrier.
class CommandProcessor final : public sql::ClientConnection {
 public:
  CommandProcessor(MessageStream& stream, size_t maximum_message_size_bytes)
      : stream_(stream), maximum_message_size_bytes_(maximum_message_size_bytes) {}

  // Opens the session and buffers BackendKeyData and the first ReadyForQuery.
  Status OpenSession(sql::Database& database, const sql::SessionOptions& options,
                     uint32_t cancel_key);
  // Returns nullptr before OpenSession has succeeded.
  sql::Session* GetSession() const { return session_.get(); }

  // Handles the last message of the stream. A statement's error goes to the client; a returned
  // error ends the connection.
  Status ProcessMessage(const FrontendMessage& message);
  // True if the client can be waiting for buffered replies.
  bool NeedsFlush() const { return due_size_bytes_ > 0; }
  // As of the last ReadyForQuery.
  bool IsInTransactionBlock() const { return is_in_transaction_block_; }
  // The next error ends the connection, whatever its code: a routine can replace the cancellation.
  void CancelForDisconnect() {
    is_canceled_by_disconnect_ = true;
    session_->Cancel();
  }
  Status FlushOutput() override;
  void SetWriteWaitCallback(const std::function<Status()>* callback) override {
    write_wait_callback_ = callback;
  }
  // Writes the replies up to the last point at which PostgreSQL flushes, such as ReadyForQuery. A
  // later CommandComplete can precede the commit of its implicit transaction.
  Status FlushDueOutput();
  // Writes what can be written of those at once. Can be called while the fiber is suspended.
  void FlushIfBarrierPassed();
  // Discards the buffered replies, and makes later calls fail with `error`.
  void HandleBarrierFailure(Status error);
  // Sends the buffered replies, if they pass the reply barrier, and an abnormal `reason` as FATAL.
  void SendFinalReplies(const Status& reason);

  void SendParameterDescription(std::span<const uint32_t> type_oids) override;
  void SendRowDescription(std::span<const sql::FieldDescription> fields) override;
  void SendNoData() override { Send(BackendType::kNoData); }
  void SendCommandComplete(std::string_view tag) override;
  void SendEmptyQueryResponse() override { Send(BackendType::kEmptyQueryResponse); }
  void SendPortalSuspended() override { Send(BackendType::kPortalSuspended); }
  // After a refused write, the connection ends with that command cycle, unless `stale_routing_end`
  // is zero by then. That variable must outlive this object.
  void CloseAfterRefusedWrite(const std::atomic<MonotonicTime>& stale_routing_end) {
    stale_routing_end_ = &stale_routing_end;
  }

  void RecordRefusedWrite() override { has_refused_write_ = true; }
  void EndConnection(const Status& error) override { std::ignore = FailConnection(error); }

  void SendNotice(sql::NoticeSeverity severity, const ErrorFields& fields) override;
  Status FlushNotices() override;
  void SendParameterStatus(std::string_view name, std::string_view value) override;
  void SendNotification(int32_t process_id, std::string_view channel,
                        std::string_view payload) override;
  std::string& BeginDataRow() override { return BeginRow(BackendType::kDataRow); }
  std::string& BeginCopyData() override { return BeginRow(BackendType::kCopyData); }
  Status FinishMessage() override;
  void SendCopyOutResponse(int column_count, bool is_binary) override;
  void SendCopyDone() override { Send(BackendType::kCopyDone); }
  Status BeginCopyIn(int column_count, bool is_binary) override;
  Result<std::string_view> ReadCopyData() override;
  Status BeginCopyBoth() override;
  Result<bool> PollCopyData() override;

 private:
  Status HandleMessage(const FrontendMessage& message);
  Status HandleQuery(ByteReader& reader);
  Status HandleParse(ByteReader& reader);
  Status HandleBind(ByteReader& reader);
  Status HandleDescribe(ByteReader& reader);
  Status HandleExecute(ByteReader& reader);
  Status HandleClose(ByteReader& reader);
  // Fails unless `reader` has consumed exactly its message.
  Status CheckMessageEnd(const ByteReader& reader, std::string_view message_name);
  // Aborts the transaction and returns `error`.
  Status RejectMessage(Status error);
  // Records `error` as the end of the connection, whatever the session makes of it.
  Status FailConnection(Status error);

  void MarkOutputAsDue() { due_size_bytes_ = stream_.GetOutput().size(); }
  // Bounds the size of the buffer.
  Status FlushLargeOutput();
  void RecordRelease();
  // Call after `size_bytes` have left the buffer.
  void ShiftOffsets(size_t size_bytes);

  void Send(BackendType type) { AppendMessage(stream_.GetOutput(), type); }
  void AppendFinalError(Status error);
  void SendReadyForQuery();
  void SendReport(BackendType type, std::string_view severity, const ErrorFields& fields);
  // Ends the message at `offset`, whose body has `binary_size_bytes` bytes and then only strings,
  // which it converts to the client's encoding.
  void EndTextMessage(size_t offset, size_t binary_size_bytes = 0);
  std::string& BeginRow(BackendType type);
  void DiscardUnfinishedRow();

  MessageStream& stream_;
  const size_t maximum_message_size_bytes_;
  const std::function<Status()>* write_wait_callback_ = nullptr;
  Status connection_error_;
  std::optional<size_t> row_offset_;  // Between BeginRow and FinishMessage.
  // The output after this offset answers the current command cycle of an open transaction.
  size_t tentative_output_offset_ = 0;
  size_t due_size_bytes_ = 0;   // The prefix of the output for which the client can be waiting.
  size_t last_tag_offset_ = 0;  // Of the last CommandComplete, unless that is due or has left.
  WithheldCommands withheld_commands_;
  bool has_barrier_failed_ = false;
  bool is_in_transaction_block_ = false;
  bool is_canceled_by_disconnect_ = false;
  bool is_skipping_to_sync_ = false;  // After an error in an extended query.
  bool has_refused_write_ = false;
  const std::atomic<MonotonicTime>* stale_routing_end_ = nullptr;
  std::unique_ptr<sql::Session> session_;
};

}  // namespace tallydb::pgwire
