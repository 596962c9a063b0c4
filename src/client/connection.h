#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/connection_options.h"
#include "client/socket.h"

namespace tallydb::client {

using Row = std::vector<std::optional<std::string>>;  // Text format; nullopt is NULL.

// A PostgreSQL protocol 3.0 connection with text parameters and results. It suspends or blocks as
// Socket does. A server error keeps its SQLSTATE; a network error or timeout is
// kConnectionFailure. Not thread-safe.
class Connection {
 public:
  // `options` must outlive the connection.
  Connection(HostAndPort endpoint, const ConnectionOptions& options);

  // Connects and authenticates. Call it once, before any other method.
  Status Open();
  // False before Open, and after a network error, a timeout or a FATAL error.
  bool IsOpen() const { return is_open_; }
  bool IsInTransactionBlock() const { return is_in_transaction_block_; }
  void SetResponseTimeout(Duration timeout) { socket_.SetTimeout(timeout); }
  void Interrupt() { socket_.Interrupt(); }
  // `handler` gets the size of each message above 256 KiB before its memory is allocated. Its error
  // closes the connection.
  void SetLargeMessageHandler(std::function<Status(size_t)> handler) {
    large_message_handler_ = std::move(handler);
  }
  // For that handler: the message with `size_bytes` is skipped as it arrives.
  void DiscardLargeMessage(size_t size_bytes) { discarded_size_bytes_ = size_bytes; }
  // Frees the memory of such a message, if it was the last one. The next read also does so.
  void ReleaseLargeMessage();

  // Runs `sql` with the simple protocol.
  Status RunQuery(std::string_view sql);
  // Runs `sql`, which must return a row, and returns the first row.
  Result<Row> QueryRow(std::string_view sql);
  // Runs a COPY FROM STDIN statement. `append_data` appends the next part of the data to its
  // argument; the data ends when it appends nothing.
  Status RunCopy(std::string_view sql, absl::FunctionRef<void(std::string&)> append_data);

  // After RunQuery of COPY TO STDOUT or START_REPLICATION: returns the next CopyData body, which is
  // valid until the next read. Returns an empty view at the end of the data.
  Result<std::string_view> ReadCopyData();
  // Outside a fiber: returns whether a whole message has arrived. Waits at most for `timeout`.
  Result<bool> PollMessage(Duration timeout);
  Status SendCopyData(std::string_view body);

  // The extended protocol: Sync sends the queued messages in one write, and returns the first
  // error.
  void QueuePrepare(std::string_view name, std::string_view sql);
  void QueueExecute(std::string_view name, std::initializer_list<std::string_view> parameters = {});
  Status Sync();

  // The rows and the last command tag of the latest round trip.
  const std::vector<Row>& GetRows() const { return rows_; }
  std::string_view GetCommandTag() const { return command_tag_; }

 private:
  struct Message {
    char type;
    std::string_view body;  // Valid until the next ReadMessage.
  };

  Status Authenticate();
  // Returns the data of the next authentication request, which must have `expected_code`.
  Result<std::string_view> ReadAuthenticationRequest(uint32_t expected_code);
  void BeginMessage(char type);
  void EndMessage();
  void QueueMessage(char type, std::string_view body);
  Status Flush();
  Result<Message> ReadMessage();
  // Returns the size of the next message if it is buffered. Otherwise makes room for it and returns
  // 0.
  Result<size_t> FindBufferedMessage();
  // Reads until ReadyForQuery or the start of a copy.
  Status ReadResults();
  Status CloseWithError(Status error);

  const ConnectionOptions& options_;
  Socket socket_;
  std::function<Status(size_t)> large_message_handler_;
  bool is_open_ = false;
  bool is_in_transaction_block_ = false;
  std::string output_;
  size_t length_offset_ = 0;  // Of the message being written to `output_`.
  std::vector<char> input_;   // The unread bytes are [input_begin_, input_end_).
  size_t input_begin_ = 0;
  size_t input_end_ = 0;
  size_t discarded_size_bytes_ = 0;  // The rest of a skipped message.
  std::vector<Row> rows_;
  std::string command_tag_;
};

}  // namespace tallydb::client
