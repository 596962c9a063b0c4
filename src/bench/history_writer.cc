#include "bench/history_writer.h"

#include <array>

namespace tallydb::bench {

Status HistoryWriter::Open(const std::string& path) {
  file_.open(path);
  if (!file_) return MakeSystemError(errno, "create", path);
  path_ = path;
  file_ << "operation,transfer_id,attempt_number,debit_account,credit_account,amount,start_us,"
           "end_us,outcome,sqlstate\n";
  return MakeOkStatus();
}

void HistoryWriter::Record(const HistoryEvent& event) {
  static constexpr std::array kOutcomeNames = {"succeeded", "failed", "unknown"};
  const Transfer& transfer = event.transfer;
  const std::string line = fmt::format(
      "{},{},{},{},{},{},{},{},{},{}\n", event.operation, transfer.id, event.attempt_number,
      transfer.debit_account, transfer.credit_account, transfer.amount,
      event.start_time.time_since_epoch().count(), GetSystemWallTime().time_since_epoch().count(),
      kOutcomeNames[static_cast<size_t>(event.outcome)], FormatSqlState(event.code));
  const std::lock_guard lock(mutex_);
  file_ << line;
}

Status HistoryWriter::Flush() {
  const std::lock_guard lock(mutex_);
  if (!IsOpen() || file_.flush()) return MakeOkStatus();
  return MakeError(StatusCode::kIoError, "cannot write the history to {}", path_);
}

}  // namespace tallydb::bench
