// Measures operators for EXPLAIN ANALYZE.

#include "sql/executor/operators/operators.h"

namespace tallydb::sql {
namespace {

class Profiler final : public Operator {
 public:
  Profiler(OperatorPointer measured, NodeProfile& profile, bool measures_time)
      : measured_(std::move(measured)), profile_(profile), measures_time_(measures_time) {}

  Status Open() override {
    ++profile_.run_count;
    const auto start_time = ReadClock();
    Status status = measured_->Open();
    profile_.duration += ReadClock() - start_time;
    return status;
  }

  Result<bool> Next() override {
    const auto start_time = ReadClock();
    ASSIGN_OR_RETURN(const bool has_row, measured_->Next());
    profile_.duration += ReadClock() - start_time;
    if (has_row) ++profile_.row_count;
    return has_row;
  }

  void Close() override { measured_->Close(); }
  bool HasSpilledLookup() const override { return measured_->HasSpilledLookup(); }

 private:
  std::chrono::steady_clock::time_point ReadClock() const {
    return measures_time_ ? std::chrono::steady_clock::now()
                          : std::chrono::steady_clock::time_point();
  }

  const OperatorPointer measured_;
  NodeProfile& profile_;
  const bool measures_time_;
};

}  // namespace

OperatorPointer AddProfiler(OperatorPointer measured, const PlanNode& node, Execution& execution) {
  // An UPDATE or DELETE drives its LockRows through other methods than Next.
  if (node.Is<LockRowsPlan>() && node.As<LockRowsPlan>().query->modification) return measured;
  return std::make_unique<Profiler>(std::move(measured), execution.GetProfile()[&node],
                                    execution.GetPlan().explains_times);
}

}  // namespace tallydb::sql
