// Measures, in simulated time with the default timeouts, how long four voters take from a fault of
// the primary until another node has committed its no-op entry.

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "replication/testing/raft_test_group.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;

enum class Fault : uint8_t {
  kKill,
  kCrash,
  kInboundPartition,
  kResignation,
  kSwitchover,
  kGroupRestart
};

class FailoverRun final : public RaftTestGroup {
 public:
  explicit FailoverRun(uint64_t seed) : RaftTestGroup(seed) {}

  Duration MeasureOutage(Fault fault, Duration round_trip) {
    network_.SetConditions({.minimum_delay = round_trip / 3, .maximum_delay = 2 * round_trip / 3});
    base_options_.uses_lease = false;
    StartGroup(4);
    // Under load the replicas' logs differ, and their last contact is just before the fault.
    for (int count = 0; count < 20; ++count) {
      if (count == 19 && fault <= Fault::kCrash) network_.BlockLink(GetAddress(0), GetAddress(1));
      GetNode(0).AppendEntry("entry");
      scheduler_.RunFor(round_trip / 2);
    }
    const Epoch old_epoch = GetRaft(0).GetEpoch();
    const Duration start_time = scheduler_.GetElapsedTime();
    InjectFault(fault);
    const auto has_new_primary = [&] {
      return FindPrimary() && GetRaft(*FindPrimary()).GetEpoch() > old_epoch;
    };
    scheduler_.RunUntil(has_new_primary, kTimeout);
    return scheduler_.GetElapsedTime() - start_time;
  }

 private:
  void TestBody() override {}

  void InjectFault(Fault fault) {
    if (fault <= Fault::kCrash) {
      StopNodes({0});
      if (fault == Fault::kKill) network_.ReportUnreachable(GetAddress(0));
    } else if (fault == Fault::kInboundPartition) {
      for (const size_t index : {1, 2, 3}) network_.BlockLink(GetAddress(index), GetAddress(0));
    } else if (fault == Fault::kGroupRestart) {
      for (const size_t index : {0, 1, 2, 3}) RestartNode(index);
    } else {
      GetRaft(0).ResignAsPrimary(fault == Fault::kSwitchover ? GetId(1) : NodeId{},
                                 GetNode(0).GetProcess().GetMonotonicTime());
      GetNode(0).ExecuteOutput();
    }
  }
};

void PrintOutages(std::string_view name, Fault fault, Duration round_trip) {
  std::vector<Duration> outages(5000);
  uint64_t seed = 0;
  for (Duration& outage : outages) outage = FailoverRun(++seed).MeasureOutage(fault, round_trip);
  std::ranges::sort(outages);
  fmt::print("{:14} round trip {:2} ms: p50 {:4} ms, p99 {:4} ms, maximum {:4} ms\n", name,
             round_trip / 1ms, outages[outages.size() / 2] / 1ms,
             outages[outages.size() * 99 / 100] / 1ms, outages.back() / 1ms);
}

}  // namespace
}  // namespace tallydb

int main() {
  using namespace tallydb;
  for (const Duration round_trip : {1ms, 20ms}) {
    PrintOutages("kill", Fault::kKill, round_trip);
    PrintOutages("crash", Fault::kCrash, round_trip);
    PrintOutages("inbound partition", Fault::kInboundPartition, round_trip);
    PrintOutages("resignation", Fault::kResignation, round_trip);
    PrintOutages("switchover", Fault::kSwitchover, round_trip);
    PrintOutages("group restart", Fault::kGroupRestart, round_trip);
  }
}
