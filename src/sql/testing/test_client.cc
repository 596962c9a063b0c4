#include "sql/testing/test_client.h"

#include "base/coding.h"
#include "base/testing/status_assertions.h"

namespace tallydb::sql {

TestNode::TestNode(TransactionManagerOptions options)
    : storage_(std::move(options)),
      database_(GetValueOrAbort(Database::Create(storage_.GetManager(), {}))) {
  const Status status = database_->Bootstrap("tallydb", kTestAdministrator, "");
  CHECK(status.IsOk(), "{}", status.ToString());
}

TestClient::TestClient(TestNode& node, std::string user_name)
    : session_(GetValueOrAbort(node.GetDatabase().OpenSession(
          {{{"user", std::move(user_name)}, {"database", "tallydb"}}}, *this))) {
  session_->FinishCommandCycle();
}

ClientOutput TestClient::Query(std::string_view text) {
  return Finish(session_->ExecuteSimpleQuery(text));
}

ClientOutput TestClient::QueryExtended(std::string_view text,
                                       const std::vector<std::string>& parameters) {
  const std::vector<std::optional<std::string_view>> values(parameters.begin(), parameters.end());
  Status status = session_->Parse("", text, {});
  if (status.IsOk()) status = session_->Bind({.parameter_values = values});
  if (status.IsOk()) status = session_->DescribePortal("");
  if (status.IsOk()) status = session_->Execute("", 0);
  Status sync_status = session_->Sync();
  return Finish(status.IsOk() ? std::move(sync_status) : std::move(status));
}

ClientOutput TestClient::Finish(Status status) {
  output_.transaction_status = session_->FinishCommandCycle();
  if (Status barrier_status = session_->WaitForReplyBarrier(); !barrier_status.IsOk()) {
    output_ = {};
    status = std::move(barrier_status);
  }
  if (!status.IsOk()) output_.lines.push_back("ERROR " + FormatSqlState(status.GetCode()));
  output_.error = std::move(status);
  return std::exchange(output_, {});
}

void TestClient::SendParameterDescription(std::span<const uint32_t> type_oids) {
  output_.parameter_type_oids.assign(type_oids.begin(), type_oids.end());
}

void TestClient::SendRowDescription(std::span<const FieldDescription> fields) {
  output_.column_names.clear();
  for (const FieldDescription& field : fields) output_.column_names.emplace_back(field.name);
}

void TestClient::SendNotice(NoticeSeverity, const ErrorFields& fields) {
  output_.notices.push_back(fields.message);
}

void TestClient::SendParameterStatus(std::string_view name, std::string_view value) {
  parameters_[std::string(name)] = value;
}

std::string& TestClient::BeginDataRow() {
  is_copy_message_ = false;
  return message_ = {};
}

std::string& TestClient::BeginCopyData() {
  is_copy_message_ = true;
  return message_ = {};
}

Status TestClient::FinishMessage() {
  if (is_copy_message_) {
    output_.lines.push_back(message_.substr(0, message_.size() - 1));
    return MakeOkStatus();
  }
  ByteReader reader(message_);
  std::string& line = output_.lines.emplace_back();
  const auto column_count = reader.ReadBigEndian<int16_t>();
  for (int i = 0; i < column_count; ++i) {
    const auto size_bytes = reader.ReadBigEndian<int32_t>();
    line.append(i > 0 ? "|" : "").append(size_bytes < 0 ? "NULL" : reader.ReadBytes(size_bytes));
  }
  CHECK(reader.IsAtEnd() && !reader.HasFailed(), "malformed DataRow: {}", line);
  return MakeOkStatus();
}

Result<std::string_view> TestClient::ReadCopyData() {
  if (copy_messages_.empty()) return std::string_view();
  copy_message_ = std::move(copy_messages_.front());
  copy_messages_.pop_front();
  return std::string_view(copy_message_);
}

}  // namespace tallydb::sql
