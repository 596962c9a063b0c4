#include "base/read_ahead_buffer.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <string>

namespace tallydb {
namespace {

TEST(ReadAheadBufferTest, SmallReadDoesNotPreventReadAhead) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
  SocketStream receiver{UniqueDescriptor(descriptors[0])};
  SocketStream sender{UniqueDescriptor(descriptors[1])};
  const std::string input(32 << 10, 'x');
  const Result<size_t> written_size_bytes = sender.Write(input);
  ASSERT_TRUE(written_size_bytes.IsOk() && *written_size_bytes == input.size());
  MemoryBudget budget(1 << 20);
  ReadAheadBuffer buffer;
  std::array<char, 1024> block{};
  ASSERT_TRUE(buffer.Read(receiver, block).IsOk());

  EXPECT_TRUE(buffer.ReadAhead(receiver, budget));
  EXPECT_EQ(budget.GetUsedBytes(), input.size() - block.size());
}

}  // namespace
}  // namespace tallydb
