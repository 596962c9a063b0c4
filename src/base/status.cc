#include "base/status.h"

#include <cerrno>
#include <system_error>

namespace tallydb {

Status::Status(StatusCode code, std::string message)
    : fields_(new ErrorFields{.code = code, .message = std::move(message)}) {}

void Status::DeleteFields(ErrorFields* fields) noexcept { delete fields; }

ErrorFields* Status::CloneFields(const ErrorFields& fields) { return new ErrorFields(fields); }

Status Status::WithDetail(std::string detail) && {
  if (!IsOk()) fields_->detail = std::move(detail);
  return std::move(*this);
}

Status Status::WithHint(std::string hint) && {
  if (!IsOk()) fields_->hint = std::move(hint);
  return std::move(*this);
}

std::string Status::ToString() const {
  if (IsOk()) return "OK";
  return fmt::format("{} (SQLSTATE {})", fields_->message, FormatSqlState(fields_->code));
}

Status FormatError(StatusCode code, fmt::string_view format, fmt::format_args arguments) {
  return {code, fmt::vformat(format, arguments)};
}

Status MakeSystemError(int error_number, std::string_view operation, std::string_view path) {
  StatusCode code = StatusCode::kIoError;
  if (error_number == ENOSPC || error_number == EDQUOT) code = StatusCode::kDiskFull;
  if (error_number == ENOENT) code = StatusCode::kUndefinedFile;
  if (error_number == EEXIST) code = StatusCode::kDuplicateFile;
  return MakeError(code, "{} failed for \"{}\": {}", operation, path,
                   std::generic_category().message(error_number));
}

}  // namespace tallydb
