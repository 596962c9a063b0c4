#include "degradation.h"

namespace tallydb {
namespace {

void SetDegradation(SimulationContext& context, Machine& machine, DegradationKind kind,
                    Duration delay) {
  const bool is_degraded = delay > Duration();
  if (kind == DegradationKind::kFullDisk) {
    machine.GetDisk().SetAvailableBytes(is_degraded ? 0 : uint64_t{1} << 40);
  } else if (kind == DegradationKind::kSlowLink) {
    context.network.SetConditionsOf(
        is_degraded ? machine.GetName() : "",
        {.minimum_delay = delay / 3, .maximum_delay = delay / 2, .loss_percent = 2});
  } else if (kind == DegradationKind::kSlowDisk && machine.GetProcess() != nullptr) {
    machine.GetProcess()->SetTaskDelay("log-write", delay);
  } else if (kind == DegradationKind::kBlockedService && machine.GetNode() != nullptr) {
    machine.GetNode()->SetServiceBlocked(is_degraded);
  }
}

}  // namespace

void DegradeMachine(SimulationContext& context, Machine& machine, DegradationKind kind,
                    Duration election_timeout, Duration duration) {
  context.TraceEvent("{} degrades: kind={}", machine.GetName(), ToInteger(kind));
  const Duration delay = election_timeout / 4;
  if (kind == DegradationKind::kStarvedCpu) {
    // As under a control group's quota, the process runs for a small part of each period.
    const Duration period = 2 * delay;
    for (Duration start{}; start < duration; start += period) {
      context.scheduler.ScheduleAfter(start, [&machine, period] {
        if (machine.GetProcess() != nullptr) machine.GetProcess()->Pause(period - period / 5);
      });
    }
    return;
  }
  SetDegradation(context, machine, kind, delay);
  context.scheduler.ScheduleAfter(
      duration, [&context, &machine, kind] { SetDegradation(context, machine, kind, {}); });
}

}  // namespace tallydb
