#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/session/database.h"
#include "transaction/testing/test_database.h"

namespace tallydb::sql {

inline constexpr char kTestAdministrator[] = "tallydb";

// A bootstrapped SQL database on an in-memory commit service.
class TestNode {
 public:
  explicit TestNode(TransactionManagerOptions options = {});

  TestDatabase& GetStorage() { return storage_; }
  Database& GetDatabase() { return *database_; }

 private:
  TestDatabase storage_;
  std::unique_ptr<Database> database_;
};

// What the server has sent.
struct ClientOutput {
  // Rows as "a|b" with NULL as "NULL", lines of COPY TO, and "ERROR <SQLSTATE>".
  std::vector<std::string> lines;
  std::vector<std::string> command_tags;  // "SUSPENDED" for PortalSuspended.
  std::vector<std::string> notices;
  std::vector<std::string> column_names;
  std::vector<uint32_t> parameter_type_oids;
  Status error;
  TransactionStatus transaction_status = TransactionStatus::kIdle;
};

// A session with a connection that records messages. Calls block the calling thread.
class TestClient final : private ClientConnection {
 public:
  explicit TestClient(TestNode& node, std::string user_name = kTestAdministrator);

  Session& GetSession() { return *session_; }
  const std::map<std::string, std::string>& GetParameters() const { return parameters_; }
  // Each element becomes one CopyData message of the next COPY FROM.
  void SetCopyData(std::deque<std::string> messages) { copy_messages_ = std::move(messages); }

  // Sends a Query message.
  ClientOutput Query(std::string_view text);
  // Sends Parse, Bind, Describe, Execute and Sync, with parameters in text format.
  ClientOutput QueryExtended(std::string_view text,
                             const std::vector<std::string>& parameters = {});
  // Ends a command cycle of direct Session calls, whose result is `status`.
  ClientOutput Finish(Status status);

 private:
  void SendParameterDescription(std::span<const uint32_t> type_oids) override;
  void SendRowDescription(std::span<const FieldDescription> fields) override;
  void SendNoData() override {}
  void SendCommandComplete(std::string_view tag) override {
    output_.command_tags.emplace_back(tag);
  }
  void SendEmptyQueryResponse() override { SendCommandComplete(""); }
  void SendPortalSuspended() override { SendCommandComplete("SUSPENDED"); }
  void SendNotice(NoticeSeverity severity, const ErrorFields& fields) override;
  Status FlushNotices() override { return MakeOkStatus(); }
  void SendParameterStatus(std::string_view name, std::string_view value) override;
  std::string& BeginDataRow() override;
  std::string& BeginCopyData() override;
  Status FinishMessage() override;
  void SendNotification(int32_t, std::string_view, std::string_view) override {}
  void SendCopyOutResponse(int, bool) override {}
  void SendCopyDone() override {}
  Status BeginCopyIn(int, bool) override { return MakeOkStatus(); }
  Status BeginCopyBoth() override { return {}; }
  Result<bool> PollCopyData() override { return false; }
  Status FlushOutput() override { return {}; }
  Result<std::string_view> ReadCopyData() override;

  ClientOutput output_;
  std::map<std::string, std::string> parameters_;
  std::deque<std::string> copy_messages_;
  std::string copy_message_;
  std::string message_;
  bool is_copy_message_ = false;
  std::unique_ptr<Session> session_;
};

}  // namespace tallydb::sql
