#include "transaction/connection_registry.h"

#include <gtest/gtest.h>

namespace tallydb {
namespace {

TEST(ConnectionRegistryTest, WraparoundSkipsZeroAndLiveIdentifiers) {
  for (const ConnectionId next_id : {ConnectionId{INT32_MAX}, ConnectionId{UINT32_MAX}}) {
    ConnectionRegistry registry(next_id);
    registry.AddConnection(std::make_shared<SharedConnection>(1));
    EXPECT_EQ(registry.AllocateConnectionId(), ConnectionId{INT32_MAX});
    EXPECT_EQ(registry.AllocateConnectionId(), 2U);
  }
}

}  // namespace
}  // namespace tallydb
