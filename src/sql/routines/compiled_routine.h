#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/routines/frame.h"
#include "sql/routines/routine_result.h"

namespace tallydb::sql {

struct Invocation {
  Arguments arguments;  // One for each input parameter.
  RoutineResult& result;
  const TriggerCall* trigger = nullptr;
  bool can_end_transaction = false;
  Arguments event_values;  // TG_EVENT and TG_TAG of an event trigger.
  const std::shared_ptr<const Catalog>* planned_catalog = nullptr;  // See Frame::Options.
};

// The parsed body of a routine, with the plans of its statements and its idle frames. It belongs to
// one thread, so it needs no locks; the calls of that thread can interleave and recurse.
class CompiledRoutine {
 public:
  virtual ~CompiledRoutine() = default;

  Status Call(RoutineHost& host, const Invocation& invocation);
  // Call it before the first Call.
  void SetHasCCallCollation(bool has_c_collation) {
    variables_.SetHasCCallCollation(has_c_collation);
  }

 protected:
  CompiledRoutine(const Routine& routine, std::string display_name);

  // Adds a variable of `type` for `parameter`, with the name $`number` and its own.
  VariableIndex AddParameter(const RoutineParameter& parameter, const Type& type, size_t number);
  VariableTable& GetVariables() { return variables_; }

 private:
  // The input parameters have their values in `frame`.
  virtual Status Run(Frame& frame, const Invocation& invocation) = 0;

  const std::string display_name_;
  const bool is_sql_routine_;
  const bool is_read_only_;
  VariableTable variables_;
  std::vector<VariableIndex> input_variables_;
  std::vector<std::unique_ptr<Frame>> idle_frames_;
};

}  // namespace tallydb::sql
