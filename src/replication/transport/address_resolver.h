#pragma once

#include <absl/functional/any_invocable.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/executor.h"
#include "base/socket.h"

namespace tallydb {

// Returns whether the DNS query for `address_family` fails temporarily. Blocks on DNS.
bool HasTemporaryDnsFailure(std::string_view host_and_port, int address_family);

// Resolves peer addresses. A DNS query delays neither another name nor the destructor and, once a
// name has been resolved, not even that name: it gets its last addresses while they are refreshed.
class AddressResolver {
 public:
  using Addresses = Result<std::vector<SocketAddress>>;
  using Callback = absl::AnyInvocable<void(Addresses)>;
  using LookupFunction = std::function<Addresses(std::string_view)>;
  using FailurePredicate = std::function<bool(std::string_view, int address_family)>;

  // Callbacks run on `executor`, which must outlive this object.
  explicit AddressResolver(Executor& executor, LookupFunction lookup = ResolveAddresses,
                           FailurePredicate has_temporary_failure = HasTemporaryDnsFailure);
  ~AddressResolver();

  // Thread-safe.
  void ResolveAddress(const std::string& host_and_port, Callback callback);

 private:
  struct State;
  const std::shared_ptr<State> state_;  // Shared with the threads of the queries.
};

}  // namespace tallydb
