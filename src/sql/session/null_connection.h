#pragma once

#include "sql/parser/parser.h"
#include "sql/session/client_connection.h"

namespace tallydb::sql {

// For a session without a client. Discards all output.
class NullConnection final : public ClientConnection {
 public:
  void SendParameterDescription(std::span<const uint32_t>) override {}
  void SendRowDescription(std::span<const FieldDescription>) override {}
  void SendNoData() override {}
  void SendCommandComplete(std::string_view) override {}
  void SendEmptyQueryResponse() override {}
  void SendPortalSuspended() override {}
  void SendNotice(NoticeSeverity, const ErrorFields&) override {}
  Status FlushNotices() override { return {}; }
  void SendParameterStatus(std::string_view, std::string_view) override {}
  void SendNotification(int32_t, std::string_view, std::string_view) override {}
  std::string& BeginDataRow() override { return buffer_; }
  std::string& BeginCopyData() override { return buffer_; }
  Status FinishMessage() override {
    buffer_.clear();
    return {};
  }
  void SendCopyOutResponse(int, bool) override {}
  void SendCopyDone() override {}
  Status BeginCopyIn(int, bool) override { return MakeUnsupportedError("COPY without a client"); }
  Status BeginCopyBoth() override { return {}; }
  Result<bool> PollCopyData() override { return false; }
  Status FlushOutput() override { return {}; }
  Result<std::string_view> ReadCopyData() override { return std::string_view(); }

 private:
  std::string buffer_;
};

}  // namespace tallydb::sql
