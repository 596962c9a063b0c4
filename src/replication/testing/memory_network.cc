#include "replication/testing/memory_network.h"

#include <algorithm>

#include "replication/transport/handler_registry.h"

namespace tallydb {
namespace {

constexpr int kRpcChannel = -1;

}  // namespace

class MemoryNetwork::MemoryTransport final : public HandlerRegistry {
 public:
  MemoryTransport(MemoryNetwork& network, std::string address, ExecutorFactory& executor_factory)
      : network_(network),
        address_(std::move(address)),
        executor_(executor_factory.CreateExecutor("transport")) {
    CHECK(network.transports_.emplace(address_, this).second, "address {} is in use", address_);
  }

  ~MemoryTransport() override { network_.transports_.erase(address_); }

  void Mute() { is_muted_ = true; }
  bool IsMuted() const { return is_muted_; }
  Executor& GetExecutor() { return *executor_; }

  void Send(OutgoingMessage outgoing) override {
    if (network_.observer_ && !is_muted_) network_.observer_(outgoing);
    const Duration queue_delay = network_.ReserveBandwidth(address_, outgoing);
    network_.TransmitMessage(
        address_, outgoing.peer_address, ToInteger(outgoing.channel),
        /*can_duplicate=*/true,
        [message = std::move(outgoing.message)](MemoryTransport& receiver) mutable {
          receiver.DispatchMessage(std::move(message));
        },
        queue_delay);
  }

  void Call(std::string_view peer_address, std::string_view method, std::string request,
            Duration timeout, RpcCallback callback) override {
    const uint64_t call_id = ++network_.last_call_id_;
    callbacks_[call_id] = std::move(callback);
    executor_->PostAfter(timeout, [this, call_id] {
      FinishCall(call_id, MakeError(StatusCode::kConnectionFailure, "call {} timed out", call_id));
    });
    network_.TransmitMessage(
        address_, std::string(peer_address), kRpcChannel, /*can_duplicate=*/false,
        [caller = address_, call_id, method = std::string(method),
         request = std::move(request)](MemoryTransport& receiver) {
          receiver.DispatchRequest(method, request, receiver.MakeResponder(caller, call_id));
        });
  }

  void CallFromLoop(std::string_view peer_address, std::string_view method,
                    RpcCallback callback) override {
    Call(peer_address, method, {}, std::chrono::seconds(10), std::move(callback));
  }

 private:
  RpcCallback MakeResponder(const std::string& caller, uint64_t call_id) {
    return [&network = network_, source = address_, caller, call_id](Result<std::string> result) {
      network.TransmitMessage(source, caller, kRpcChannel, /*can_duplicate=*/false,
                              [call_id, result = std::move(result)](MemoryTransport& receiver) {
                                receiver.FinishCall(call_id, result);
                              });
    };
  }

  void FinishCall(uint64_t call_id, Result<std::string> result) {
    auto node = callbacks_.extract(call_id);
    if (!node.empty()) node.mapped()(std::move(result));
  }

  MemoryNetwork& network_;
  const std::string address_;
  bool is_muted_ = false;
  std::map<uint64_t, RpcCallback> callbacks_;
  const std::unique_ptr<Executor> executor_;
};

std::unique_ptr<Transport> MemoryNetwork::CreateTransport(std::string address,
                                                          ExecutorFactory& executor_factory) {
  return std::make_unique<MemoryTransport>(*this, std::move(address), executor_factory);
}

void MemoryNetwork::BlockLink(const std::string& source, const std::string& destination) {
  blocked_links_.emplace(source, destination);
}

void MemoryNetwork::HealLinks() {
  blocked_links_.clear();
  isolated_addresses_.clear();
}

void MemoryNetwork::ReportUnreachable(const std::string& address, const std::string& observer) {
  for (const auto& [name, transport] : transports_) {
    if (!observer.empty() && name != observer) continue;
    // A reset, and the refusal of the reconnection.
    DeliverAfter(3 * scheduler_.GetRandom().DrawDuration(conditions_.minimum_delay,
                                                         conditions_.maximum_delay),
                 name,
                 [address](MemoryTransport& receiver) { receiver.DispatchUnreachable(address); });
  }
}

void MemoryNetwork::DeliverDuplicate(const OutgoingMessage& outgoing) {
  DeliverAfter(conditions_.minimum_delay, outgoing.peer_address,
               [message = outgoing.message](MemoryTransport& receiver) {
                 receiver.DispatchMessage(message);
               });
}

void MemoryNetwork::MuteTransport(const std::string& address) { transports_.at(address)->Mute(); }

Duration MemoryNetwork::ReserveBandwidth(const std::string& source,
                                         const OutgoingMessage& outgoing) {
  if (bytes_per_second_ == 0 || outgoing.channel != PeerChannel::kEntries ||
      (!limited_source_.empty() && source != limited_source_))
    return {};
  size_t size_bytes = outgoing.message.header.size();
  for (const LogEntry& entry : outgoing.message.entries) size_bytes += entry.GetEncoded().size();
  const Duration now = scheduler_.GetElapsedTime();
  queue_end_time_ = std::max(queue_end_time_, now) + Duration(std::chrono::seconds(1)) *
                                                         static_cast<int64_t>(size_bytes) /
                                                         bytes_per_second_;
  return queue_end_time_ - now;
}

void MemoryNetwork::TransmitMessage(const std::string& source, const std::string& destination,
                                    int channel, bool can_duplicate, Delivery delivery,
                                    Duration queue_delay) {
  SeededRandom& random = scheduler_.GetRandom();
  const NetworkConditions& conditions =
      source == special_address_ || destination == special_address_ ? special_conditions_
                                                                    : conditions_;
  const auto sender = transports_.find(source);
  if (sender == transports_.end() || sender->second->IsMuted() ||
      isolated_addresses_.contains(source) || isolated_addresses_.contains(destination) ||
      blocked_links_.contains({source, destination}) ||
      random.DrawPercent(conditions.loss_percent)) {
    return;
  }
  const Duration now = scheduler_.GetElapsedTime();
  Duration& arrival_time = last_arrival_times_[{source, destination, channel}];
  arrival_time = std::max(
      arrival_time,
      now + queue_delay + random.DrawDuration(conditions.minimum_delay, conditions.maximum_delay));
  Duration delay = arrival_time - now;
  if (can_duplicate && random.DrawPercent(conditions.duplicate_percent)) {
    DeliverAfter(delay + random.DrawDuration({}, conditions.maximum_reorder_delay), destination,
                 delivery);
  }
  if (random.DrawPercent(conditions.reorder_percent)) {
    delay += random.DrawDuration({}, conditions.maximum_reorder_delay);
  }
  DeliverAfter(delay, destination, std::move(delivery));
}

void MemoryNetwork::DeliverAfter(Duration delay, const std::string& destination,
                                 Delivery delivery) {
  scheduler_.ScheduleAfter(delay, [this, destination, delivery = std::move(delivery)]() mutable {
    const auto iterator = transports_.find(destination);
    if (iterator == transports_.end()) return;
    MemoryTransport& receiver = *iterator->second;
    receiver.GetExecutor().Post(
        [&receiver, delivery = std::move(delivery)] { delivery(receiver); });
  });
}

}  // namespace tallydb
