#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <tuple>
#include <utility>

#include "replication/testing/simulated_scheduler.h"
#include "replication/transport/transport.h"

namespace tallydb {

struct NetworkConditions {
  Duration minimum_delay = std::chrono::microseconds(50);
  Duration maximum_delay = std::chrono::microseconds(300);
  double loss_percent = 0;
  // A duplicated or reordered packet is delayed by up to `maximum_reorder_delay`; other packets of
  // one channel keep their order.
  double duplicate_percent = 0;
  double reorder_percent = 0;
  Duration maximum_reorder_delay = std::chrono::milliseconds(20);
};

// Transports that deliver through a SimulatedScheduler. Must outlive them.
class MemoryNetwork {
 public:
  explicit MemoryNetwork(SimulatedScheduler& scheduler) : scheduler_(scheduler) {}

  // Handlers run on an executor named "transport". One transport per address at a time.
  std::unique_ptr<Transport> CreateTransport(std::string address,
                                             ExecutorFactory& executor_factory);

  // `observer` sees each message that a live transport sends, even if it is then lost.
  void SetObserver(std::function<void(const OutgoingMessage&)> observer) {
    observer_ = std::move(observer);
  }
  void SetConditions(const NetworkConditions& conditions) { conditions_ = conditions; }
  // Replaces the conditions for what `address` sends or is sent, until the next call.
  void SetConditionsOf(const std::string& address, const NetworkConditions& conditions) {
    special_address_ = address;
    special_conditions_ = conditions;
  }
  // All messages of PeerChannel::kEntries, or those of `source`, share one queue with this rate.
  void LimitBandwidth(int64_t bytes_per_second, const std::string& source = "") {
    bytes_per_second_ = bytes_per_second;
    limited_source_ = source;
  }
  // Drops what `source` sends to `destination` from now on.
  void BlockLink(const std::string& source, const std::string& destination);
  // Drops everything that `address` sends or is sent from now on.
  void IsolateAddress(const std::string& address) { isolated_addresses_.insert(address); }
  void HealLinks();
  // Tells the transport at `observer`, or every one, that it cannot connect to `address`.
  void ReportUnreachable(const std::string& address, const std::string& observer = "");
  // Delivers a message that was sent earlier once more, without calling the observer.
  void DeliverDuplicate(const OutgoingMessage& outgoing);
  // The present transport at `address` sends nothing more: its process has died within a task.
  void MuteTransport(const std::string& address);

 private:
  class MemoryTransport;
  using Delivery = std::function<void(MemoryTransport&)>;

  void TransmitMessage(const std::string& source, const std::string& destination, int channel,
                       bool can_duplicate, Delivery delivery, Duration queue_delay = {});
  Duration ReserveBandwidth(const std::string& source, const OutgoingMessage& outgoing);
  void DeliverAfter(Duration delay, const std::string& destination, Delivery delivery);

  SimulatedScheduler& scheduler_;
  NetworkConditions conditions_;
  int64_t bytes_per_second_ = 0;  // Zero is unlimited.
  std::string limited_source_;
  Duration queue_end_time_{};
  std::string special_address_;
  NetworkConditions special_conditions_;
  std::function<void(const OutgoingMessage&)> observer_;
  std::map<std::string, MemoryTransport*> transports_;
  std::set<std::pair<std::string, std::string>> blocked_links_;
  std::set<std::string> isolated_addresses_;
  std::map<std::tuple<std::string, std::string, int>, Duration> last_arrival_times_;
  uint64_t last_call_id_ = 0;
};

}  // namespace tallydb
