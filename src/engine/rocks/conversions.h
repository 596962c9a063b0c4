#pragma once

#include <rocksdb/slice.h>
#include <rocksdb/status.h>

#include <string_view>

#include "base/status.h"

namespace tallydb::rocks {

inline Status ConvertStatus(const rocksdb::Status& status) {
  if (status.ok()) [[likely]] {
    return MakeOkStatus();
  }
  StatusCode code = StatusCode::kIoError;
  if (status.IsNoSpace()) code = StatusCode::kDiskFull;
  if (status.IsCorruption() || status.IsPathNotFound()) code = StatusCode::kDataCorrupted;
  return MakeError(code, "storage engine: {}", status.ToString());
}

}  // namespace tallydb::rocks
