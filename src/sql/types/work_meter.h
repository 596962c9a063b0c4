#pragma once

#include "sql/types/evaluation_context.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {

// Lets a function whose time is not linear in its input yield, time out and be canceled.
class WorkMeter {
 public:
  explicit WorkMeter(const EvaluationContext& context) : context_(context) {}

  // A step takes a few nanoseconds. Can suspend the calling fiber.
  Status AddSteps(size_t step_count) {
    step_count_ += step_count;
    if (step_count_ < kStepsPerCheck) return {};
    step_count_ = 0;
    if (context_.is_folding_constants) {
      return {StatusCode::kQueryCanceled, "call is too expensive for constant folding"};
    }
    return context_.session == nullptr ? Status() : context_.session->CheckInterrupts();
  }

 private:
  static constexpr size_t kStepsPerCheck = 100'000;

  const EvaluationContext& context_;
  size_t step_count_ = 0;
};

}  // namespace tallydb::sql
