#include "replication/transport/address_resolver.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>

#include "base/wait_for_callback.h"

namespace tallydb {
namespace {

TEST(AddressResolverTest, HungQueryDelaysNeitherOtherNamesNorCachedAddressesNorDestruction) {
  std::promise<void> test_end;
  const auto lookup = [end = test_end.get_future().share(),
                       is_answered = std::make_shared<std::atomic<bool>>()](std::string_view name) {
    if (name == "dead:1" || is_answered->exchange(true)) end.wait();
    return AddressResolver::Addresses(std::vector<SocketAddress>(2));
  };
  const std::unique_ptr<Executor> executor = GetThreadExecutorFactory().CreateExecutor("test");
  AddressResolver resolver(*executor, lookup);
  resolver.ResolveAddress("dead:1",
                          [](const auto&) { ADD_FAILURE() << "the hung query returned"; });
  for (int attempt_count = 0; attempt_count < 3; ++attempt_count) {
    const auto addresses = WaitForCallback<AddressResolver::Addresses>(
        [&](auto callback) { resolver.ResolveAddress("healthy:1", std::move(callback)); });
    EXPECT_EQ(addresses->size(), 2);
  }
}

}  // namespace
}  // namespace tallydb
