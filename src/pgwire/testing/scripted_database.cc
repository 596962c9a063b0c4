#include "pgwire/testing/scripted_database.h"

#include "base/event_loop.h"
#include "base/fiber.h"
#include "base/scram.h"

namespace tallydb::pgwire {
namespace {

using BarrierState = ScriptedDatabase::BarrierState;

constexpr auto kPollInterval = std::chrono::milliseconds(1);

class ScriptedSession final : public sql::Session {
 public:
  ScriptedSession(ScriptedDatabase& database, sql::ClientConnection& connection)
      : database_(database), connection_(connection), process_id_(++database.last_process_id) {
    ++database_.open_session_count;
  }
  ~ScriptedSession() override { --database_.open_session_count; }

  Status ExecuteSimpleQuery(std::string_view text) override {
    is_canceled_ = false;
    ++database_.started_statement_count;
    RETURN_IF_ERROR(RunScript(std::string(text)));
    connection_.SendCommandComplete("OK");
    return MakeOkStatus();
  }

  Status Parse(std::string_view, std::string_view text, std::span<const uint32_t>) override {
    parsed_text_ = text;
    return MakeOkStatus();
  }
  Status Bind(const sql::BindRequest&) override { return MakeOkStatus(); }
  Status DescribeStatement(std::string_view name) override { return DescribePortal(name); }
  Status DescribePortal(std::string_view) override {
    connection_.SendNoData();
    return MakeOkStatus();
  }
  Status Execute(std::string_view, uint32_t) override { return ExecuteSimpleQuery(parsed_text_); }
  void CloseStatement(std::string_view) override {}
  void ClosePortal(std::string_view) override {}
  Status Sync() override { return MakeOkStatus(); }
  void AbortTransaction() override {}
  sql::TransactionStatus FinishCommandCycle() override { return sql::TransactionStatus::kIdle; }

  bool HoldsContendedLock() const override { return false; }
  bool HasOpenTransaction() const override { return has_open_transaction_; }
  bool IsReplyBarrierPassed() override {
    return !has_committed_ || database_.barrier_state == BarrierState::kPassed;
  }
  Status WaitForReplyBarrier() override {
    for (; !IsReplyBarrierPassed(); SleepFor(kPollInterval)) {
      if (database_.barrier_state == BarrierState::kFailed) {
        return MakeError(StatusCode::kTransactionResolutionUnknown, "the outcome is unknown");
      }
    }
    return MakeOkStatus();
  }
  void NotifyAtReplyBarrier(absl::AnyInvocable<void(Status)> callback) override {
    EventLoop::GetCurrent()->Post([this, callback = std::move(callback)]() mutable {
      StartFiber([this, callback = std::move(callback)]() mutable {
        EventLoop::GetCurrent()->Post(
            [status = WaitForReplyBarrier(), callback = std::move(callback)]() mutable {
              callback(std::move(status));
            });
      });
    });
  }

  Duration GetIdleTimeout() const override { return idle_timeout_; }
  Status MakeIdleTimeoutError() const override {
    return MakeError(StatusCode::kIdleSessionTimeout, "idle timeout");
  }
  int32_t GetProcessId() const override { return process_id_; }
  void DiscardCancellation() override {}
  bool IsSuperuser() const override { return false; }
  void Cancel() override { is_canceled_ = true; }

 private:
  Status RunScript(const std::string& text) {
    if (text == "commit") has_committed_ = true;
    if (text == "idle") idle_timeout_ = std::chrono::milliseconds(10);
    if (text == "copy") return ReadCopyData();
    while (text == "hang" && !database_.is_released) SleepFor(kPollInterval);
    while (text == "spin" && !database_.is_released) continue;
    while (text == "compute" && !database_.is_released) YieldIfTimeSliceExpired();
    if (text == "write") return MakeError(StatusCode::kReadOnlySqlTransaction, "read-only");
    if (text == "block") {
      while (!is_canceled_) SleepFor(kPollInterval);
      return MakeError(StatusCode::kQueryCanceled, "canceled");
    }
    if (text.starts_with("refused commit")) {
      has_open_transaction_ = text.ends_with("after chain");
      connection_.SendCommandComplete(has_open_transaction_ ? "COMMIT" : "PREPARE TRANSACTION");
      has_open_transaction_ = true;
      connection_.BeginDataRow().append("uncommitted");
      RETURN_IF_ERROR(connection_.FinishMessage());
      connection_.SendCommandComplete("SELECT 1");
      return MakeError(StatusCode::kConnectionFailure, "this node is not the primary");
    }
    if (text == "fail") {
      connection_.BeginDataRow().append("partial");
      return MakeError(StatusCode::kDivisionByZero, "division by zero");
    }
    for (int index = 0; text == "rows" && index < 10'000; ++index) {
      connection_.BeginDataRow().append(1000, 'x');
      RETURN_IF_ERROR(connection_.FinishMessage());
    }
    return MakeOkStatus();
  }

  Status ReadCopyData() {
    RETURN_IF_ERROR(connection_.BeginCopyIn(1, /*is_binary=*/false));
    while (true) {
      ASSIGN_OR_RETURN(const std::string_view data, connection_.ReadCopyData());
      if (data.empty()) return MakeOkStatus();
      if (data == "bad") return MakeError(StatusCode::kBadCopyFileFormat, "bad data");
      database_.copied_size_bytes += data.size();
    }
  }

  ScriptedDatabase& database_;
  sql::ClientConnection& connection_;
  const int32_t process_id_;
  std::string parsed_text_;
  Duration idle_timeout_{};
  bool has_open_transaction_ = false;
  bool has_committed_ = false;
  std::atomic<bool> is_canceled_ = false;
};

}  // namespace

Result<std::string> ScriptedDatabase::FindPasswordVerifier(std::string_view user_name) {
  static const std::string verifier = MakeScramVerifier("secret", /*iteration_count=*/1);
  return user_name == "alice" ? verifier : "";
}

Result<std::unique_ptr<sql::Session>> ScriptedDatabase::OpenSession(
    const sql::SessionOptions& /*options*/, sql::ClientConnection& connection) {
  return std::make_unique<ScriptedSession>(*this, connection);
}

}  // namespace tallydb::pgwire
