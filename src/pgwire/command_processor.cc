#include "pgwire/command_processor.h"

#include <absl/container/inlined_vector.h>

namespace tallydb::pgwire {
namespace {

// A streaming result is written to the socket in pieces of this size.
constexpr size_t kFlushThresholdBytes = 32 << 10;
constexpr size_t kPostgresqlBufferSizeBytes = 8 << 10;
constexpr size_t kInlineElementCount = 16;
constexpr char kStatementKind = 'S';
constexpr char kPortalKind = 'P';

// Reads a 16-bit element count and that many integers.
template <typename Integer>
absl::InlinedVector<Integer, kInlineElementCount> ReadIntegerList(ByteReader& reader) {
  absl::InlinedVector<Integer, kInlineElementCount> list;
  for (auto count = reader.ReadBigEndian<uint16_t>(); count > 0 && !reader.HasFailed(); --count) {
    list.push_back(reader.ReadBigEndian<Integer>());
  }
  return list;
}

// Reads the kind byte of Describe and Close, and returns whether it names a statement.
bool ReadIsStatement(ByteReader& reader) {
  const auto kind = static_cast<char>(reader.ReadBigEndian<uint8_t>());
  if (kind != kStatementKind && kind != kPortalKind) reader.MarkFailed();
  return kind == kStatementKind;
}

// See BindRequest::is_executed_next.
bool IsExecutedNext(std::string_view portal_name, std::string_view input) {
  for (ByteReader reader(input);;) {
    const auto type = static_cast<FrontendType>(reader.ReadBigEndian<uint8_t>());
    ByteReader body(reader.ReadBytes(reader.ReadBigEndian<uint32_t>() - sizeof(uint32_t)));
    const bool is_describe = type == FrontendType::kDescribe && !ReadIsStatement(body);
    if (body.ReadNulTerminated() != portal_name || body.HasFailed()) return false;
    if (!is_describe) return type == FrontendType::kExecute && body.ReadBigEndian<int32_t>() == 0;
  }
}

Status MakeUnexpectedTypeError(FrontendType type, std::string_view phase) {
  return MakeError(StatusCode::kProtocolViolation, "unexpected message type 0x{:02X} {}",
                   static_cast<uint8_t>(type), phase);
}

}  // namespace

Status CommandProcessor::OpenSession(sql::Database& database, const sql::SessionOptions& options,
                                     uint32_t cancel_key) {
  ASSIGN_OR_RETURN(session_, database.OpenSession(options, *this));
  std::string key_data;
  AppendBigEndian(key_data, session_->GetProcessId());
  AppendBigEndian(key_data, cancel_key);
  AppendMessage(stream_.GetOutput(), BackendType::kBackendKeyData, key_data);
  SendReadyForQuery();
  return MakeOkStatus();
}

Status MakeFormerPrimaryError() {
  return MakeError(StatusCode::kConnectionFailure,
                   "terminating connection because this node is no longer the primary");
}

Status CommandProcessor::ProcessMessage(const FrontendMessage& message) {
  const FrontendType type = message.type;
  if (type == FrontendType::kSync) is_skipping_to_sync_ = false;
  if (is_skipping_to_sync_ && type != FrontendType::kTerminate) return MakeOkStatus();

  Status status = HandleMessage(message);
  stream_.ReleaseMessage();
  const bool ends_cycle = type == FrontendType::kSync || type == FrontendType::kQuery ||
                          type == FrontendType::kFunctionCall;
  RETURN_IF_ERROR(connection_error_);
  if (!status.IsOk()) [[unlikely]] {
    DiscardUnfinishedRow();
    if (sql::IsFatalError(status)) return status;
    // A shutdown cancels the statement; the client gets the reason of the shutdown instead.
    RETURN_IF_ERROR(stream_.GetInterruptReason());
    // A disconnect cancels the statement too. Later transactions of the pipeline must not commit.
    if (is_canceled_by_disconnect_) return status;
    SendReport(BackendType::kErrorResponse, "ERROR", status.GetFields());
    is_skipping_to_sync_ = !ends_cycle;
    if (status.GetCode() == StatusCode::kReadOnlySqlTransaction) RecordRefusedWrite();
  }
  if (ends_cycle) SendReadyForQuery();
  if (ends_cycle && std::exchange(has_refused_write_, false) && stale_routing_end_ != nullptr &&
      stale_routing_end_->load() != MonotonicTime()) [[unlikely]] {
    return MakeFormerPrimaryError();
  }
  // An error is flushed because the Flush message that follows it is skipped.
  if (ends_cycle || type == FrontendType::kFlush || !status.IsOk()) MarkOutputAsDue();
  return FlushLargeOutput();
}

Status CommandProcessor::HandleMessage(const FrontendMessage& message) {
  if (!message.size_status.IsOk() && message.type != FrontendType::kCopyData) [[unlikely]] {
    return RejectMessage(message.size_status);
  }
  ByteReader reader(message.body);
  switch (message.type) {
    case FrontendType::kQuery:
      return HandleQuery(reader);
    case FrontendType::kParse:
      return HandleParse(reader);
    case FrontendType::kBind:
      return HandleBind(reader);
    case FrontendType::kDescribe:
      return HandleDescribe(reader);
    case FrontendType::kExecute:
      return HandleExecute(reader);
    case FrontendType::kClose:
      return HandleClose(reader);
    case FrontendType::kSync:
      return session_->Sync();
    case FrontendType::kFunctionCall:
      return RejectMessage(
          MakeError(StatusCode::kFeatureNotSupported, "the FunctionCall message is not supported"));
    case FrontendType::kTerminate:
      return FailConnection(MakeNormalClosure());
    case FrontendType::kFlush:
    // The client continues to send these after a COPY has failed.
    case FrontendType::kCopyData:
    case FrontendType::kCopyDone:
    case FrontendType::kCopyFail:
      return MakeOkStatus();
    default:
      return FailConnection(MakeUnexpectedTypeError(message.type, "after authentication"));
  }
}

Status CommandProcessor::HandleQuery(ByteReader& reader) {
  const std::string_view text = reader.ReadNulTerminated();
  RETURN_IF_ERROR(CheckMessageEnd(reader, "Query"));
  return session_->ExecuteSimpleQuery(text);
}

Status CommandProcessor::HandleParse(ByteReader& reader) {
  const std::string_view statement_name = reader.ReadNulTerminated();
  const std::string_view text = reader.ReadNulTerminated();
  const auto type_oids = ReadIntegerList<uint32_t>(reader);
  RETURN_IF_ERROR(CheckMessageEnd(reader, "Parse"));
  RETURN_IF_ERROR(session_->Parse(statement_name, text, type_oids));
  Send(BackendType::kParseComplete);
  withheld_commands_.RecordCommand();  // A separate prepare has the same message.
  return MakeOkStatus();
}

Status CommandProcessor::HandleBind(ByteReader& reader) {
  const std::string_view portal_name = reader.ReadNulTerminated();
  const std::string_view statement_name = reader.ReadNulTerminated();
  const auto parameter_formats = ReadIntegerList<int16_t>(reader);
  absl::InlinedVector<std::optional<std::string_view>, kInlineElementCount> values;
  for (auto count = reader.ReadBigEndian<uint16_t>(); count > 0 && !reader.HasFailed(); --count) {
    constexpr uint32_t kNullLength = UINT32_MAX;
    const auto length = reader.ReadBigEndian<uint32_t>();
    if (length == kNullLength) {
      values.emplace_back();
    } else {
      values.emplace_back(reader.ReadBytes(length));
    }
  }
  const auto result_formats = ReadIntegerList<int16_t>(reader);
  RETURN_IF_ERROR(CheckMessageEnd(reader, "Bind"));
  RETURN_IF_ERROR(
      session_->Bind({portal_name, statement_name, parameter_formats, values, result_formats,
                      IsExecutedNext(portal_name, stream_.PeekInput())}));
  Send(BackendType::kBindComplete);
  withheld_commands_.RecordBind();
  return MakeOkStatus();
}

Status CommandProcessor::HandleDescribe(ByteReader& reader) {
  const bool is_statement = ReadIsStatement(reader);
  const std::string_view name = reader.ReadNulTerminated();
  RETURN_IF_ERROR(CheckMessageEnd(reader, "Describe"));
  if (is_statement || !withheld_commands_.HasBind()) withheld_commands_.RecordCommand();
  return is_statement ? session_->DescribeStatement(name) : session_->DescribePortal(name);
}

Status CommandProcessor::HandleExecute(ByteReader& reader) {
  const std::string_view portal_name = reader.ReadNulTerminated();
  const int32_t maximum_row_count = std::max(reader.ReadBigEndian<int32_t>(), 0);
  RETURN_IF_ERROR(CheckMessageEnd(reader, "Execute"));
  withheld_commands_.BeginExecute();
  Status status = session_->Execute(portal_name, maximum_row_count);
  withheld_commands_.RecordCommand();
  return status;
}

Status CommandProcessor::HandleClose(ByteReader& reader) {
  const bool is_statement = ReadIsStatement(reader);
  const std::string_view name = reader.ReadNulTerminated();
  RETURN_IF_ERROR(CheckMessageEnd(reader, "Close"));
  if (is_statement) {
    session_->CloseStatement(name);
  } else {
    session_->ClosePortal(name);
  }
  Send(BackendType::kCloseComplete);
  withheld_commands_.RecordCommand();
  return MakeOkStatus();
}

Status CommandProcessor::CheckMessageEnd(const ByteReader& reader, std::string_view message_name) {
  if (!reader.HasFailed() && reader.IsAtEnd()) [[likely]] {
    return MakeOkStatus();
  }
  return RejectMessage(
      MakeError(StatusCode::kProtocolViolation, "invalid format of the {} message", message_name));
}

Status CommandProcessor::RejectMessage(Status error) {
  session_->AbortTransaction();
  return error;
}

Status CommandProcessor::FailConnection(Status error) {
  if (connection_error_.IsOk()) connection_error_ = std::move(error);
  return connection_error_;
}

void CommandProcessor::HandleBarrierFailure(Status error) {
  stream_.DiscardOutput();
  has_barrier_failed_ = true;
  connection_error_ = std::move(error);
}

Status CommandProcessor::FlushOutput() {
  MarkOutputAsDue();
  return FlushDueOutput();
}

Status CommandProcessor::FlushLargeOutput() {
  const size_t size_bytes = stream_.GetOutput().size();
  if (size_bytes < kFlushThresholdBytes) [[likely]]
    return {};
  // The end of the output can be the last tag before Sync, which PostgreSQL would still buffer.
  if (size_bytes - due_size_bytes_ >= kFlushThresholdBytes)
    due_size_bytes_ =
        size_bytes - last_tag_offset_ < kPostgresqlBufferSizeBytes ? last_tag_offset_ : size_bytes;
  return FlushDueOutput();
}

void CommandProcessor::RecordRelease() {
  if (due_size_bytes_ < stream_.GetOutput().size())
    return withheld_commands_.RecordReleaseOfEndedCycles();
  withheld_commands_.RecordRelease();
}

void CommandProcessor::ShiftOffsets(size_t size_bytes) {
  tentative_output_offset_ = std::max(tentative_output_offset_, due_size_bytes_) - size_bytes;
  last_tag_offset_ -= std::min(last_tag_offset_, size_bytes);
  due_size_bytes_ -= size_bytes;
  if (row_offset_) *row_offset_ -= size_bytes;
}

Status CommandProcessor::FlushDueOutput() {
  RETURN_IF_ERROR(connection_error_);
  if (Status status = session_->WaitForReplyBarrier(); !status.IsOk()) [[unlikely]] {
    HandleBarrierFailure(std::move(status));
    return connection_error_;
  }
  RecordRelease();
  if (Status status = stream_.Flush(due_size_bytes_, write_wait_callback_); !status.IsOk())
    return FailConnection(std::move(status));
  ShiftOffsets(due_size_bytes_);
  return {};
}

void CommandProcessor::FlushIfBarrierPassed() {
  if (!connection_error_.IsOk() || !session_->IsReplyBarrierPassed()) return;
  RecordRelease();
  ShiftOffsets(stream_.FlushWithoutWaiting(due_size_bytes_));
}

void CommandProcessor::SendFinalReplies(const Status& reason) {
  DiscardUnfinishedRow();
  if (session_ != nullptr && !has_barrier_failed_) {
    Status status = session_->WaitForReplyBarrier();
    if (!status.IsOk()) HandleBarrierFailure(std::move(status));
  }
  // An unknown commit outcome takes precedence: `reason` could imply a rollback.
  Status error = has_barrier_failed_ ? connection_error_ : reason;
  std::string& output = stream_.GetOutput();
  if (has_barrier_failed_ || error.GetCode() == StatusCode::kTransactionResolutionUnknown) {
    stream_.DiscardOutput();
  } else if (session_ != nullptr && (error.GetCode() == StatusCode::kConnectionFailure ||
                                     error.GetCode() == StatusCode::kAdminShutdown)) {
    // A client would take the result of an implicit transaction for that of a commit.
    output.resize(std::min(output.size(), tentative_output_offset_));
  } else if (session_ != nullptr && error.GetCode() == StatusCode::kSuccessfulCompletion) {
    output.resize(std::min(output.size(), std::max(tentative_output_offset_, due_size_bytes_)));
  }
  if (error.GetCode() != StatusCode::kSuccessfulCompletion) AppendFinalError(std::move(error));
  stream_.FlushWithoutWaiting();
}

void CommandProcessor::AppendFinalError(Status error) {
  const bool can_have_committed = error.GetCode() == StatusCode::kTransactionResolutionUnknown ||
                                  (session_ != nullptr && session_->HasCommittedInCycle());
  // Without ReadyForQuery, a driver reports only this error, and any class but 08 means a rollback.
  if (can_have_committed && !FormatSqlState(error.GetCode()).starts_with("08"))
    error.GetMutableFields().code = StatusCode::kConnectionFailure;
  if (!withheld_commands_.HasPipelinedCommit(can_have_committed))
    return AppendFatalError(stream_.GetOutput(), error);
  // Only a disconnection without an error leaves the outcome of every command unknown.
  AppendReport(stream_.GetOutput(), BackendType::kNoticeResponse, "WARNING", error.GetFields());
}

void CommandProcessor::SendReadyForQuery() {
  withheld_commands_.EndCycle(session_->HasCommittedInCycle());
  const sql::TransactionStatus status = session_->FinishCommandCycle();
  is_in_transaction_block_ = status != sql::TransactionStatus::kIdle;
  const char message[] = {
      static_cast<char>(BackendType::kReadyForQuery), 0, 0, 0, 5, static_cast<char>(status)};
  stream_.GetOutput().append(message, sizeof(message));
  tentative_output_offset_ = stream_.GetOutput().size();
}

void CommandProcessor::SendParameterDescription(std::span<const uint32_t> type_oids) {
  AppendParameterDescription(stream_.GetOutput(), type_oids);
}

void CommandProcessor::SendRowDescription(std::span<const sql::FieldDescription> fields) {
  AppendRowDescription(stream_.GetOutput(), fields, session_->GetClientEncoding());
}

void CommandProcessor::SendCommandComplete(std::string_view tag) {
  std::string& output = stream_.GetOutput();
  last_tag_offset_ = output.size();
  AppendMessageHeader(output, BackendType::kCommandComplete, tag.size() + 1);
  output.append(tag).push_back('\0');
  // COMMIT AND CHAIN has opened the next transaction already.
  if (tag == "COMMIT" || !session_->HasOpenTransaction()) tentative_output_offset_ = output.size();
}

void CommandProcessor::SendNotice(sql::NoticeSeverity severity, const ErrorFields& fields) {
  static constexpr std::string_view kNames[] = {"DEBUG", "LOG", "NOTICE", "WARNING", "INFO"};
  SendReport(BackendType::kNoticeResponse, kNames[static_cast<size_t>(severity)], fields);
  MarkOutputAsDue();
}

Status CommandProcessor::FlushNotices() {
  if (due_size_bytes_ >= kFlushThresholdBytes) return FlushDueOutput();
  FlushIfBarrierPassed();
  return connection_error_;
}

void CommandProcessor::SendParameterStatus(std::string_view name, std::string_view value) {
  std::string& output = stream_.GetOutput();
  const size_t offset = BeginMessage(output, BackendType::kParameterStatus);
  AppendString(output, name);
  AppendString(output, value);
  EndTextMessage(offset);
}

void CommandProcessor::SendNotification(int32_t process_id, std::string_view channel,
                                        std::string_view payload) {
  std::string& output = stream_.GetOutput();
  const size_t offset = BeginMessage(output, BackendType::kNotificationResponse);
  AppendBigEndian(output, process_id);
  AppendString(output, channel);
  AppendString(output, payload);
  EndTextMessage(offset, sizeof(process_id));
  MarkOutputAsDue();
}

void CommandProcessor::SendReport(BackendType type, std::string_view severity,
                                  const ErrorFields& fields) {
  std::string& output = stream_.GetOutput();
  const size_t offset = output.size();
  AppendReport(output, type, severity, fields);
  EndTextMessage(offset);
}

void CommandProcessor::EndTextMessage(size_t offset, size_t binary_size_bytes) {
  constexpr size_t kHeaderSizeBytes = 1 + sizeof(uint32_t);
  // Such a message cannot fail, so it has a question mark for a character that the client lacks.
  if (const auto* encoding = session_ ? session_->GetClientEncoding() : nullptr)
    std::ignore = sql::EncodeTextSuffix(*encoding, stream_.GetOutput(),
                                        offset + kHeaderSizeBytes + binary_size_bytes);
  EndMessage(stream_.GetOutput(), offset);
}

std::string& CommandProcessor::BeginRow(BackendType type) {
  row_offset_ = BeginMessage(stream_.GetOutput(), type);
  return stream_.GetOutput();
}

Status CommandProcessor::FinishMessage() {
  EndMessage(stream_.GetOutput(), *std::exchange(row_offset_, std::nullopt));
  return FlushLargeOutput();
}

void CommandProcessor::DiscardUnfinishedRow() {
  if (row_offset_) stream_.GetOutput().resize(*std::exchange(row_offset_, std::nullopt));
}

void CommandProcessor::SendCopyOutResponse(int column_count, bool is_binary) {
  AppendCopyResponse(stream_.GetOutput(), BackendType::kCopyOutResponse, column_count, is_binary);
}

Status CommandProcessor::BeginCopyIn(int column_count, bool is_binary) {
  stream_.RetainMessage();  // It can contain further statements.
  AppendCopyResponse(stream_.GetOutput(), BackendType::kCopyInResponse, column_count, is_binary);
  return FlushOutput();
}

Status CommandProcessor::BeginCopyBoth() {
  stream_.RetainMessage();
  AppendCopyResponse(stream_.GetOutput(), BackendType::kCopyBothResponse, 0, /*is_binary=*/false);
  return FlushOutput();
}

Result<bool> CommandProcessor::PollCopyData() {
  RETURN_IF_ERROR(connection_error_);
  const Result<bool> has_input = stream_.PollInput();
  if (!has_input.IsOk()) return FailConnection(has_input.GetStatus());
  if (*has_input && FrontendType{stream_.PeekInput().front()} == FrontendType::kTerminate)
    return FailConnection(MakeNormalClosure());
  return *has_input;
}

Result<std::string_view> CommandProcessor::ReadCopyData() {
  while (true) {
    const Result<FrontendMessage> message = stream_.ReadMessage(maximum_message_size_bytes_);
    if (!message.IsOk()) return FailConnection(message.GetStatus());
    RETURN_IF_ERROR(message->size_status);
    switch (message->type) {
      case FrontendType::kCopyData:
        if (!message->body.empty()) return message->body;
        break;
      case FrontendType::kCopyDone:
        return std::string_view();
      case FrontendType::kCopyFail:
        return MakeError(StatusCode::kQueryCanceled, "COPY from stdin failed: {}",
                         ByteReader(message->body).ReadNulTerminated());
      // A client can send these before it knows that the statement is a COPY.
      case FrontendType::kFlush:
      case FrontendType::kSync:
        break;
      default:
        return FailConnection(MakeUnexpectedTypeError(message->type, "during COPY from stdin"));
    }
  }
}

}  // namespace tallydb::pgwire
