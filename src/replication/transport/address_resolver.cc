#include "replication/transport/address_resolver.h"

#include <map>
#include <mutex>
#include <thread>

namespace tallydb {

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

  void RunQuery(const std::string& host_and_port) {
    const Addresses result = lookup(host_and_port);
    const std::lock_guard lock(mutex);
    if (executor == nullptr) return;
    Name& name = names[host_and_port];
    name.has_query = false;
    if (result.IsOk()) name.addresses = *result;
    for (Callback& callback : std::exchange(name.waiters, {}))
      PostResult(std::move(callback), result);
  }

  const LookupFunction lookup;
  Executor* executor;  // Null once the resolver is destroyed.
  std::mutex mutex;
  std::map<std::string, Name> names;
};

AddressResolver::AddressResolver(Executor& executor, LookupFunction lookup)
    : state_(new State{std::move(lookup), &executor}) {}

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
  // getaddrinfo cannot be canceled.
  std::thread([state = state_, host_and_port] { state->RunQuery(host_and_port); }).detach();
}

}  // namespace tallydb
