#pragma once

#include <list>
#include <memory>
#include <span>
#include <string>

#include "base/memory_budget.h"
#include "base/socket_stream.h"
#include "base/status.h"

namespace tallydb {

// Keeps the TCP window of a socket open while its reader waits: Linux applies the sender's
// TCP_USER_TIMEOUT to a zero window. All reads of the socket must use Read. Not thread-safe.
class ReadAheadBuffer {
 public:
  // Buffers enough to reopen a full window, unless Read has taken that much from the socket since
  // the last call. Returns true if it has read. `budget` must outlive this object.
  bool ReadAhead(SocketStream& socket, MemoryBudget& budget);

  // While this is true, a short Read does not mean that the next bytes raise an event.
  bool HasInput() const { return input_ != nullptr; }

  // Returns the buffered bytes first, and then the result of `stream.Read`.
  template <typename Stream>
  Result<size_t> Read(Stream& stream, std::span<char> buffer) {
    if (HasInput()) [[unlikely]]
      return TakeInput(buffer);
    ASSIGN_OR_RETURN(const size_t size_bytes, stream.Read(buffer));
    recently_read_size_bytes_ += size_bytes;
    return size_bytes;
  }

 private:
  struct Input {
    explicit Input(MemoryBudget& input_budget) : budget(input_budget) {}
    ~Input();
    MemoryBudget& budget;
    std::list<std::string> blocks;  // Each is charged to `budget` with its size.
    size_t first_block_offset = 0;
    Status error;  // Follows the blocks.
  };

  Result<size_t> TakeInput(std::span<char> buffer);

  size_t recently_read_size_bytes_ = 0;  // Since the last ReadAhead.
  std::unique_ptr<Input> input_;
};

}  // namespace tallydb
