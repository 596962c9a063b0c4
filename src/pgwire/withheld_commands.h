#pragma once

namespace tallydb::pgwire {

// Tracks the extended-protocol commands whose replies are not released yet. A client takes a final
// ErrorResponse as the reply to the first of them, and the later ones up to Sync as skipped. That
// is wrong if one of those has committed.
class WithheldCommands {
 public:
  // Call after a message whose reply can be the whole result of a client's command.
  void RecordCommand() { has_command_ = true; }
  // A Describe of a portal is a command of its own unless it follows a Bind.
  void RecordBind() { has_bind_ = true; }
  bool HasBind() const { return has_bind_; }
  void BeginExecute() { has_later_execute_ |= has_command_; }
  void EndCycle(bool has_committed) {
    has_pipelined_commit_ = HasPipelinedCommit(has_committed);
    has_bind_ = has_command_ = has_later_execute_ = false;
  }
  void RecordRelease() { *this = {}; }
  void RecordReleaseOfEndedCycles() { has_pipelined_commit_ = false; }

  // `has_committed` refers to the current command cycle.
  bool HasPipelinedCommit(bool has_committed) const {
    return has_pipelined_commit_ || (has_later_execute_ && has_committed);
  }

 private:
  bool has_bind_ = false;
  bool has_command_ = false;
  bool has_later_execute_ = false;
  bool has_pipelined_commit_ = false;
};

}  // namespace tallydb::pgwire
