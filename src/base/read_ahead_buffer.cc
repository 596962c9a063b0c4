#include "base/read_ahead_buffer.h"

#include <sys/ioctl.h>

#include <algorithm>
#include <utility>

namespace tallydb {

ReadAheadBuffer::Input::~Input() {
  for (const std::string& block : blocks) budget.Release(block.size());
}

bool ReadAheadBuffer::ReadAhead(SocketStream& socket, MemoryBudget& budget) {
  constexpr size_t kMinimumQueuedSizeBytes = 16 << 10;
  // The kernel frees whole segments, and reopens a window when a sixteenth of its buffer is free.
  constexpr size_t kMinimumBlockSizeBytes = 128 << 10;
  constexpr size_t kQueueToBlockRatio = 12;
  const size_t read_size_bytes = std::exchange(recently_read_size_bytes_, 0);
  int queued_bytes = 0;
  if (ioctl(socket.GetDescriptor(), FIONREAD, &queued_bytes) != 0 ||
      std::cmp_less(queued_bytes, kMinimumQueuedSizeBytes))
    return false;
  const size_t size_bytes = std::max(kMinimumBlockSizeBytes, queued_bytes / kQueueToBlockRatio);
  if (read_size_bytes >= size_bytes || (input_ && !input_->error.IsOk()) ||
      !budget.TryReserve(size_bytes))
    return false;
  if (!input_) input_ = std::make_unique<Input>(budget);
  std::string block(size_bytes, '\0');
  const Result<size_t> result = socket.Read(block);
  input_->error = result.GetStatus();
  block.resize(result.IsOk() ? *result : 0);
  block.shrink_to_fit();
  budget.Release(size_bytes - block.size());
  if (!block.empty()) input_->blocks.push_back(std::move(block));
  return true;
}

Result<size_t> ReadAheadBuffer::TakeInput(std::span<char> buffer) {
  auto& [budget, blocks, offset, error] = *input_;
  if (blocks.empty()) {
    RETURN_IF_ERROR(error);
    input_.reset();
    return 0;
  }
  const size_t size_bytes = blocks.front().copy(buffer.data(), buffer.size(), offset);
  offset += size_bytes;
  if (offset == blocks.front().size()) {
    budget.Release(std::exchange(offset, 0));
    blocks.pop_front();
  }
  return size_bytes;
}

}  // namespace tallydb
