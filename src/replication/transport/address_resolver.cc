#include "replication/transport/address_resolver.h"

#include <netdb.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <system_error>
#include <thread>

#include "base/thread_start.h"

namespace tallydb {

bool HasTemporaryDnsFailure(std::string_view host_and_port, int address_family) {
  const Result<HostAndPort> parsed = HostAndPort::Parse(host_and_port);
  if (!parsed.IsOk()) return false;
  const addrinfo hints{.ai_family = address_family, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  const int error_code = getaddrinfo(parsed->host.c_str(), nullptr, &hints, &results);
  if (error_code == 0) freeaddrinfo(results);
  return error_code == EAI_AGAIN;
}

struct AddressResolver::State {
  struct Name {
    std::vector<SocketAddress> addresses;
    std::vector<Callback> waiters;
    bool has_query = false;
  };

  void PostResult(Callback callback, Addresses result) const {
    executor->Post([callback = std::move(callback), result = std::move(result)]() mutable {
      callback(std::move(result));
    });
  }

  // getaddrinfo succeeds if either its A or its AAAA query does. Appends the cached addresses of a
  // family whose query fails to `addresses`, but not those whose records were deleted.
  void CompletePartialAnswer(const std::string& host_and_port,
                             std::vector<SocketAddress>& addresses) {
    std::unique_lock lock(mutex);
    const std::vector<SocketAddress> cached_addresses = names[host_and_port].addresses;
    lock.unlock();
    for (const int address_family : {AF_INET, AF_INET6}) {
      const auto has_family = [address_family](const SocketAddress& address) {
        return address.storage.ss_family == address_family;
      };
      if (std::ranges::none_of(addresses, has_family) &&
          std::ranges::any_of(cached_addresses, has_family) &&
          has_temporary_failure(host_and_port, address_family)) {
        std::ranges::copy_if(cached_addresses, std::back_inserter(addresses), has_family);
      }
    }
  }

  void RunQuery(const std::string& host_and_port) {
    Addresses result = lookup(host_and_port);
    if (result.IsOk()) CompletePartialAnswer(host_and_port, *result);
    const std::lock_guard lock(mutex);
    if (executor == nullptr) return;
    Name& name = names[host_and_port];
    name.has_query = false;
    if (result.IsOk()) name.addresses = *result;
    for (Callback& callback : std::exchange(name.waiters, {}))
      PostResult(std::move(callback), result);
  }

  const LookupFunction lookup;
  const FailurePredicate has_temporary_failure;
  Executor* executor;  // Null once the resolver is destroyed.
  std::mutex mutex;
  std::map<std::string, Name> names;
};

AddressResolver::AddressResolver(Executor& executor, LookupFunction lookup,
                                 FailurePredicate has_temporary_failure)
    : state_(new State{std::move(lookup), std::move(has_temporary_failure), &executor}) {}

AddressResolver::~AddressResolver() {
  const std::lock_guard lock(state_->mutex);
  state_->executor = nullptr;
  state_->names.clear();
}

void AddressResolver::ResolveAddress(const std::string& host_and_port, Callback callback) {
  if (HasNumericHost(host_and_port)) {
    return state_->executor->Post([host_and_port, callback = std::move(callback)]() mutable {
      callback(ResolveAddresses(host_and_port));
    });
  }
  const std::lock_guard lock(state_->mutex);
  State::Name& name = state_->names[host_and_port];
  if (name.addresses.empty()) {
    name.waiters.push_back(std::move(callback));
  } else {
    state_->PostResult(std::move(callback), name.addresses);
  }
  if (std::exchange(name.has_query, true)) return;
  Result<std::jthread> thread = StartThread(
      "dns-query",
      [state = state_, host_and_port](const std::stop_token&) { state->RunQuery(host_and_port); });
  if (thread.IsOk()) return thread->detach();  // getaddrinfo cannot be canceled.
  name.has_query = false;
  for (Callback& waiter : std::exchange(name.waiters, {}))
    state_->PostResult(std::move(waiter), thread.GetStatus());
}

}  // namespace tallydb
