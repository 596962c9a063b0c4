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

TEST(AddressResolverTest, RetainsMissingAddressFamilyOnlyAfterTemporaryFailure) {
  for (const bool is_temporary : {true, false}) {
    const auto query_count = std::make_shared<std::atomic<int>>(0);
    const auto lookup = [query_count](std::string_view) {
      std::vector addresses{*ResolveAddress("[::1]:1")};
      if (++*query_count == 1) addresses.push_back(*ResolveAddress("127.0.0.1:1"));
      return AddressResolver::Addresses(addresses);
    };
    const std::unique_ptr<Executor> executor = GetThreadExecutorFactory().CreateExecutor("test");
    AddressResolver resolver(*executor, lookup,
                             [is_temporary](std::string_view, int) { return is_temporary; });
    const auto count_addresses = [&] {
      const auto addresses = WaitForCallback<AddressResolver::Addresses>(
          [&](auto callback) { resolver.ResolveAddress("name:1", std::move(callback)); });
      return addresses->size();
    };
    while (*query_count < 4) count_addresses();
    EXPECT_EQ(count_addresses(), is_temporary ? 2 : 1);
  }
}

}  // namespace
}  // namespace tallydb
