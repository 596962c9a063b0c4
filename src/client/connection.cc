#include "client/connection.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "base/scram.h"

namespace tallydb::client {
namespace {

constexpr uint32_t kProtocolVersion = 3 << 16;
constexpr uint32_t kAuthenticationOk = 0;
constexpr uint32_t kAuthenticationSasl = 10;
constexpr uint32_t kAuthenticationSaslContinue = 11;
constexpr uint32_t kAuthenticationSaslFinal = 12;
constexpr uint32_t kNullLength = UINT32_MAX;
constexpr size_t kHeaderSizeBytes = 5;
constexpr size_t kMaximumMessageSizeBytes = 1 << 30;
constexpr size_t kInitialInputSizeBytes = 1024;
constexpr size_t kCopyInputSizeBytes = 256 << 10;

template <typename Integer>
void AppendInteger(std::string& output, Integer value) {
  boost::endian::native_to_big_inplace(value);
  output.append(reinterpret_cast<const char*>(&value), sizeof value);
}

void AppendCString(std::string& output, std::string_view text) {
  output.append(text);
  output.push_back('\0');
}

uint32_t LoadUint32(const char* bytes) {
  return boost::endian::load_big_u32(reinterpret_cast<const uint8_t*>(bytes));
}

std::string_view ConsumeCString(std::string_view& input) {
  const std::string_view text = input.substr(0, input.find('\0'));
  input.remove_prefix(std::min(text.size() + 1, input.size()));
  return text;
}

struct ServerError {
  Status status;
  bool is_fatal = false;  // The server closes the connection.
};

bool IsErrorSqlState(std::string_view text) {
  return text.size() == 5 && !text.starts_with("00") &&
         std::ranges::all_of(text, absl::ascii_isalnum);
}

ServerError ParseErrorResponse(std::string_view body) {
  std::string_view sql_state = "XX000";
  std::string_view message;
  bool is_fatal = false;
  for (std::string_view field; !(field = ConsumeCString(body)).empty();) {
    if (field[0] == 'C' && IsErrorSqlState(field.substr(1))) sql_state = field.substr(1);
    if (field[0] == 'M') message = field.substr(1);
    is_fatal |= field == "VFATAL" || field == "VPANIC";
  }
  return {Status(StatusCode{PackSqlState(sql_state)}, std::string(message)), is_fatal};
}

std::optional<Row> ParseDataRow(std::string_view body) {
  if (body.size() < sizeof(uint16_t)) return std::nullopt;
  Row row(boost::endian::load_big_u16(reinterpret_cast<const uint8_t*>(body.data())));
  body.remove_prefix(sizeof(uint16_t));
  for (std::optional<std::string>& value : row) {
    if (body.size() < sizeof(uint32_t)) return std::nullopt;
    const uint32_t length = LoadUint32(body.data());
    body.remove_prefix(sizeof length);
    if (length == kNullLength) continue;
    if (length > body.size()) return std::nullopt;
    value = body.substr(0, length);
    body.remove_prefix(length);
  }
  return row;
}

}  // namespace

Connection::Connection(HostAndPort endpoint, const ConnectionOptions& options)
    : options_(options),
      socket_(std::move(endpoint), options.response_timeout, options.stop_token),
      input_(kInitialInputSizeBytes) {}

Status Connection::Open() {
  RETURN_IF_ERROR(socket_.Connect());
  RETURN_IF_ERROR(socket_.NegotiateTls(options_));
  length_offset_ = 0;  // The startup message has no type byte.
  AppendInteger<uint32_t>(output_, 0);
  AppendInteger(output_, kProtocolVersion);
  for (const auto& [name, value] : options_.startup_parameters) {
    AppendCString(output_, name);
    AppendCString(output_, value);
  }
  for (const std::string_view text : std::initializer_list<std::string_view>{
           "user", options_.user, "database", options_.database, ""}) {
    AppendCString(output_, text);
  }
  EndMessage();
  RETURN_IF_ERROR(Authenticate());
  RETURN_IF_ERROR(ReadResults());
  is_open_ = true;
  return MakeOkStatus();
}

Status Connection::Authenticate() {
  ASSIGN_OR_RETURN(const std::string_view mechanisms,
                   ReadAuthenticationRequest(kAuthenticationSasl));
  if (mechanisms.empty()) return MakeOkStatus();  // The server requires no password.

  ScramClient scram(options_.password);
  const std::string first_message = scram.MakeClientFirst();
  BeginMessage('p');
  AppendCString(output_, kScramMechanism);
  AppendInteger<uint32_t>(output_, first_message.size());
  output_.append(first_message);
  EndMessage();
  ASSIGN_OR_RETURN(const std::string_view challenge,
                   ReadAuthenticationRequest(kAuthenticationSaslContinue));
  ASSIGN_OR_RETURN(const std::string final_message, scram.HandleServerFirst(challenge));
  QueueMessage('p', final_message);
  ASSIGN_OR_RETURN(const std::string_view signature,
                   ReadAuthenticationRequest(kAuthenticationSaslFinal));
  RETURN_IF_ERROR(scram.HandleServerFinal(signature));
  return ReadAuthenticationRequest(kAuthenticationOk).GetStatus();
}

Result<std::string_view> Connection::ReadAuthenticationRequest(uint32_t expected_code) {
  RETURN_IF_ERROR(Flush());
  ASSIGN_OR_RETURN(const Message message, ReadMessage());
  if (message.type == 'E') return ParseErrorResponse(message.body).status;
  if (message.type != 'R' || message.body.size() < sizeof(uint32_t)) {
    return socket_.MakeFailure("expected an authentication request");
  }
  const uint32_t code = LoadUint32(message.body.data());
  if (code != expected_code && code != kAuthenticationOk) {
    return MakeError(StatusCode::kFeatureNotSupported,
                     "unsupported authentication request {}: expected SCRAM-SHA-256", code);
  }
  return message.body.substr(sizeof code);
}

Status Connection::RunQuery(std::string_view sql) {
  BeginMessage('Q');
  AppendCString(output_, sql);
  EndMessage();
  RETURN_IF_ERROR(Flush());
  return ReadResults();
}

Result<Row> Connection::QueryRow(std::string_view sql) {
  RETURN_IF_ERROR(RunQuery(sql));
  if (rows_.empty()) return MakeError(StatusCode::kDataException, "no row returned by: {}", sql);
  return rows_.front();
}

Status Connection::RunCopy(std::string_view sql,
                           absl::FunctionRef<void(std::string&)> append_data) {
  RETURN_IF_ERROR(RunQuery(sql));
  while (true) {
    BeginMessage('d');
    append_data(output_);
    if (output_.size() == kHeaderSizeBytes) break;
    EndMessage();
    RETURN_IF_ERROR(Flush());
  }
  output_.clear();
  QueueMessage('c', "");
  RETURN_IF_ERROR(Flush());
  return ReadResults();
}

Result<std::string_view> Connection::ReadCopyData() {
  while (true) {
    ASSIGN_OR_RETURN(const Message message, ReadMessage());
    if (message.type == 'd' && !message.body.empty()) return message.body;
    if (message.type == 'E') return CloseWithError(ParseErrorResponse(message.body).status);
    // At a shutdown, PostgreSQL ends a replication stream with only CommandComplete.
    if (message.type == 'c' || message.type == 'C') {
      RETURN_IF_ERROR(ReadResults());
      return std::string_view();
    }
  }
}

Status Connection::SendCopyData(std::string_view body) {
  QueueMessage('d', body);
  return Flush();
}

void Connection::QueuePrepare(std::string_view name, std::string_view sql) {
  BeginMessage('P');
  AppendCString(output_, name);
  AppendCString(output_, sql);
  AppendInteger<uint16_t>(output_, 0);  // The server infers the parameter types.
  EndMessage();
}

void Connection::QueueExecute(std::string_view name,
                              std::initializer_list<std::string_view> parameters) {
  BeginMessage('B');
  AppendCString(output_, "");  // The unnamed portal.
  AppendCString(output_, name);
  AppendInteger<uint16_t>(output_, 0);  // Every parameter is text.
  AppendInteger<uint16_t>(output_, parameters.size());
  for (const std::string_view parameter : parameters) {
    AppendInteger<uint32_t>(output_, parameter.size());
    output_.append(parameter);
  }
  AppendInteger<uint16_t>(output_, 0);  // Every result column is text.
  EndMessage();
  BeginMessage('E');
  AppendCString(output_, "");
  AppendInteger<uint32_t>(output_, 0);  // No row limit.
  EndMessage();
}

Status Connection::Sync() {
  QueueMessage('S', "");
  RETURN_IF_ERROR(Flush());
  return ReadResults();
}

void Connection::BeginMessage(char type) {
  output_.push_back(type);
  length_offset_ = output_.size();
  AppendInteger<uint32_t>(output_, 0);
}

void Connection::EndMessage() {
  boost::endian::store_big_u32(reinterpret_cast<uint8_t*>(output_.data()) + length_offset_,
                               output_.size() - length_offset_);
}

void Connection::QueueMessage(char type, std::string_view body) {
  BeginMessage(type);
  output_.append(body);
  EndMessage();
}

Status Connection::Flush() {
  Status status = socket_.SendBytes(output_);
  output_.clear();
  return status.IsOk() ? MakeOkStatus() : CloseWithError(std::move(status));
}

void Connection::ReleaseLargeMessage() {
  // The buffer has the size of such a message, so no other bytes follow it.
  if (input_.size() <= kCopyInputSizeBytes || input_begin_ != input_.size()) return;
  input_ = std::vector<char>(kCopyInputSizeBytes);
  input_begin_ = input_end_ = 0;
}

Result<size_t> Connection::FindBufferedMessage() {
  ReleaseLargeMessage();
  const size_t skipped_size_bytes = std::min(discarded_size_bytes_, input_end_ - input_begin_);
  input_begin_ += skipped_size_bytes;
  discarded_size_bytes_ -= skipped_size_bytes;
  const std::string_view unread(input_.data() + input_begin_, input_end_ - input_begin_);
  size_t message_size = kHeaderSizeBytes;
  if (unread.size() >= kHeaderSizeBytes) {
    message_size = size_t{1} + LoadUint32(&unread[1]);
    if (message_size < kHeaderSizeBytes || message_size > kMaximumMessageSizeBytes)
      return CloseWithError(
          socket_.MakeFailure(fmt::format("invalid message size {}", message_size)));
    if (unread.size() >= message_size) return message_size;
  }
  if (input_begin_ != 0) std::memmove(input_.data(), unread.data(), unread.size());
  input_begin_ = 0;
  input_end_ = unread.size();
  if (input_.size() >= message_size) return size_t{0};
  if (message_size > kCopyInputSizeBytes && large_message_handler_) {
    if (Status status = large_message_handler_(message_size); !status.IsOk())
      return CloseWithError(std::move(status));
    if (discarded_size_bytes_ != 0) return FindBufferedMessage();
  }
  input_.resize(message_size);
  return size_t{0};
}

Result<Connection::Message> Connection::ReadMessage() {
  while (true) {
    ASSIGN_OR_RETURN(const size_t message_size, FindBufferedMessage());
    if (message_size != 0) {
      const std::string_view message(input_.data() + input_begin_, message_size);
      input_begin_ += message_size;
      return Message{message[0], message.substr(kHeaderSizeBytes)};
    }
    Result<size_t> size = socket_.ReceiveBytes(std::span(input_).subspan(input_end_));
    if (!size.IsOk()) return CloseWithError(std::move(size).GetStatus());
    input_end_ += *size;
  }
}

Result<bool> Connection::PollMessage(Duration timeout) {
  for (;; timeout = {}) {
    ASSIGN_OR_RETURN(const size_t message_size, FindBufferedMessage());
    if (message_size != 0) return true;
    Result<size_t> size = socket_.PollBytes(std::span(input_).subspan(input_end_), timeout);
    if (!size.IsOk()) return CloseWithError(std::move(size).GetStatus());
    if (*size == 0) return false;
    input_end_ += *size;
  }
}

Status Connection::ReadResults() {
  rows_.clear();
  command_tag_.clear();
  Status first_error;
  while (true) {
    ASSIGN_OR_RETURN(Message message, ReadMessage());
    switch (message.type) {
      case 'C':
        command_tag_ = ConsumeCString(message.body);
        break;
      case 'D': {
        std::optional<Row> row = ParseDataRow(message.body);
        if (!row) return CloseWithError(socket_.MakeFailure("malformed DataRow message"));
        rows_.push_back(*std::move(row));
        break;
      }
      case 'E': {
        ServerError error = ParseErrorResponse(message.body);
        if (error.is_fatal) return CloseWithError(std::move(error.status));
        if (first_error.IsOk()) first_error = std::move(error.status);
        break;
      }
      case 'H':
      case 'W':
        input_.resize(std::max(input_.size(), kCopyInputSizeBytes));
        return first_error;
      case 'G':
        return first_error;
      case 'Z':
        is_in_transaction_block_ = message.body != "I";
        return first_error;
      default:  // Acknowledgements, descriptions, notices and parameter statuses.
        break;
    }
  }
}

Status Connection::CloseWithError(Status error) {
  is_open_ = false;
  socket_.Interrupt();
  return error;
}

}  // namespace tallydb::client
