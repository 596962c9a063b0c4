#pragma once

#include <string_view>

#include "base/status.h"
#include "transaction/types.h"

namespace tallydb {

// True for the errors of TransactionConnection::Interrupt, which a repeated call would not return.
inline bool IsInterrupt(const Status& status) {
  return status.GetCode() == StatusCode::kQueryCanceled ||
         status.GetCode() == StatusCode::kAdminShutdown;
}

inline Status MakeStepDownError() {
  return MakeError(StatusCode::kConnectionFailure, "this node is no longer the primary");
}

inline Status MakeRecoveringError() {
  return MakeError(StatusCode::kCannotConnectNow, "this node is recovering or catching up");
}

inline Status MakeUnknownOutcomeError() {
  return MakeError(StatusCode::kTransactionResolutionUnknown,
                   "the primary stepped down before the outcome of the transaction was known");
}

inline Status MakeKeySizeError(std::string_view key) {
  return MakeError(StatusCode::kProgramLimitExceeded,
                   "index row size {} exceeds the maximum of {} bytes", key.size(),
                   kMaximumKeySizeBytes);
}

}  // namespace tallydb
