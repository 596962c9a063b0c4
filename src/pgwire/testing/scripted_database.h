#pragma once

#include <atomic>
#include <cstdint>

#include "sql/session/database.h"

namespace tallydb::pgwire {

// A database whose only role is "alice" with the password "secret". The text of a query or of the
// last parsed statement selects what its sessions do:
//   "commit"   completes, and raises the reply barrier until barrier_state changes
//   "block"    waits until it is canceled
//   "hang"     waits until is_released, and ignores a cancellation
//   "spin"     uses the CPU until is_released, and never yields
//   "compute"  likewise, but yields
//   "write"    fails with 25006
//   "fail"     fails with 22012 in the middle of a row
//   "rows"     returns 10,000 rows of 1,000 bytes
//   "copy"     reads COPY data, and fails at the data "bad"
//   "idle"     sets an idle timeout of 10 ms
// Any other text completes at once.
class ScriptedDatabase final : public sql::Database {
 public:
  enum class BarrierState : uint8_t { kPending, kPassed, kFailed };

  Status Bootstrap(std::string_view, std::string_view, std::string_view) override { return {}; }
  Status ResetPassword(std::string_view, std::string_view) override { return MakeOkStatus(); }
  Status PrepareGroupConversion(const std::stop_token&) override { return MakeOkStatus(); }
  Status PrepareFinalization() override { return MakeOkStatus(); }
  Status MigrateCatalog(const std::stop_token&) override { return MakeOkStatus(); }
  Result<GroupFormat> GetCatalogFormat() override { return kLatestGroupFormat; }
  Status ReplaceSettings(const sql::DatabaseOptions&) override { return MakeOkStatus(); }
  Result<std::string> FindPasswordVerifier(std::string_view user_name) override;
  Result<bool> IsMemberOfRole(std::string_view user_name, std::string_view role_name) override {
    return user_name == role_name;
  }
  Result<std::unique_ptr<sql::Session>> OpenSession(const sql::SessionOptions& options,
                                                    sql::ClientConnection& connection) override;

  std::atomic<BarrierState> barrier_state = BarrierState::kPassed;
  std::atomic<bool> is_released = false;
  std::atomic<int> started_statement_count = 0;
  std::atomic<int> open_session_count = 0;
  std::atomic<int32_t> last_process_id = 0;
  std::atomic<size_t> copied_size_bytes = 0;
};

}  // namespace tallydb::pgwire
