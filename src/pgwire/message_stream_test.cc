#include "pgwire/message_stream.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

namespace tallydb::pgwire {
namespace {

TEST(MessageStreamTest, DiscardOutputKeepsTheRestOfAPartlySentMessage) {
  constexpr size_t kMessageSizeBytes = 16 << 20;
  int descriptors[2];
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors), 0);
  const UniqueDescriptor client(descriptors[0]);
  MemoryBudget budget(kMessageSizeBytes);
  MessageStream stream(ClientStream{UniqueDescriptor(descriptors[1])}, budget);
  stream.AcquireBuffers();
  stream.GetOutput().assign(kMessageSizeBytes, 'x');
  stream.FlushWithoutWaiting();
  const size_t unsent_size_bytes = stream.GetOutput().size();
  ASSERT_GT(unsent_size_bytes, 0U);
  stream.GetOutput() += "a reply behind the barrier";
  stream.DiscardOutput();
  EXPECT_EQ(stream.GetOutput().size(), unsent_size_bytes);
}

}  // namespace
}  // namespace tallydb::pgwire
