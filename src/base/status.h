#pragma once

#include <fmt/format.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "base/check.h"
#include "base/status_code.h"

namespace tallydb {

// The fields of a PostgreSQL ErrorResponse. An empty field is not sent.
struct ErrorFields {
  StatusCode code = StatusCode::kInternalError;
  std::string message;
  std::string detail;
  std::string hint;
  std::string context;
  std::string schema_name;
  std::string table_name;
  std::string column_name;
  std::string constraint_name;
  std::string data_type_name;
  int position = 0;  // 1-based character offset in the statement text; 0 if unknown.
  // If set, `position` refers to this text, such as a statement in the body of a function.
  std::string internal_query;
  // RAISE has chosen `code`, which therefore says nothing about the state of the server.
  bool is_user_defined = false;
  // The PostgreSQL function that reports this error, if drivers recognize the error by it.
  std::string routine_name;
};

// Success, or an error. Success costs one null pointer.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(StatusCode code, std::string message);
  Status(const Status& other) : fields_(other.fields_ ? CloneFields(*other.fields_) : nullptr) {}
  // In a large unit GCC stops inlining even these, and then calls the destructor of a moved-from
  // status. A std::unique_ptr member would not accept the attribute.
  [[gnu::always_inline]] Status(Status&& other) noexcept : fields_(other.fields_) {
    other.fields_ = nullptr;
  }
  [[gnu::always_inline]] ~Status() {
    if (fields_ != nullptr) DeleteFields(fields_);
  }
  Status& operator=(const Status& other) { return *this = Status(other); }
  Status& operator=(Status&& other) noexcept {
    Status previous(std::move(other));
    std::swap(fields_, previous.fields_);
    return *this;
  }

  [[gnu::always_inline]] bool IsOk() const { return fields_ == nullptr; }
  StatusCode GetCode() const { return IsOk() ? StatusCode::kSuccessfulCompletion : fields_->code; }
  std::string_view GetMessage() const { return IsOk() ? std::string_view() : fields_->message; }
  // Both require !IsOk().
  const ErrorFields& GetFields() const { return *fields_; }
  ErrorFields& GetMutableFields() { return *fields_; }
  Status WithDetail(std::string detail) &&;
  Status WithHint(std::string hint) &&;

  // Returns "OK" or "<message> (SQLSTATE <code>)".
  std::string ToString() const;

 private:
  [[gnu::cold]] static void DeleteFields(ErrorFields* fields) noexcept;
  static ErrorFields* CloneFields(const ErrorFields& fields);

  ErrorFields* fields_ = nullptr;  // Owned.
};

inline Status MakeOkStatus() { return {}; }

[[gnu::cold]] Status FormatError(StatusCode code, fmt::string_view format,
                                 fmt::format_args arguments);

template <typename... Arguments>
Status MakeError(StatusCode code, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  return FormatError(code, format, fmt::make_format_args(arguments...));
}

// Describes the failed system call `operation` on `path`. ENOSPC and EDQUOT map to kDiskFull,
// ENOENT to kUndefinedFile, EEXIST to kDuplicateFile and every other errno to kIoError.
Status MakeSystemError(int error_number, std::string_view operation, std::string_view path);

// A value of type T, or an error.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(Status status) : status_(std::move(status)) {
    if (status_.IsOk()) [[unlikely]] {
      AbortOnFailedCheck(__FILE__, __LINE__, "!status.IsOk()", "Result has no value and no error");
    }
  }
  template <typename U = T>
    requires(std::is_convertible_v<U &&, T> && !std::is_same_v<std::remove_cvref_t<U>, Status> &&
             !std::is_same_v<std::remove_cvref_t<U>, Result>)
  Result(U&& value)  // NOLINT(bugprone-forwarding-*)
      : value_(std::in_place, std::forward<U>(value)) {}

  [[gnu::always_inline]] bool IsOk() const { return status_.IsOk(); }
  const Status& GetStatus() const& { return status_; }
  Status GetStatus() && { return std::move(status_); }

  // These require IsOk().
  T& operator*() & { return *value_; }
  const T& operator*() const& { return *value_; }
  T&& operator*() && { return *std::move(value_); }
  T* operator->() { return &*value_; }
  const T* operator->() const { return &*value_; }

 private:
  Status status_;
  std::optional<T> value_;
};

}  // namespace tallydb

#define RETURN_IF_ERROR(...)                                                                 \
  do {                                                                                       \
    if (::tallydb::Status macro_status = (__VA_ARGS__); !macro_status.IsOk()) [[unlikely]] { \
      return macro_status;                                                                   \
    }                                                                                        \
  } while (false)

#define TALLYDB_CONCATENATE_TOKENS(left, right) left##right
#define TALLYDB_CONCATENATE(left, right) TALLYDB_CONCATENATE_TOKENS(left, right)
// NOLINTBEGIN(bugprone-macro-parentheses): `target` can be a declaration.
#define TALLYDB_ASSIGN_OR_RETURN(result, target, ...) \
  auto result = (__VA_ARGS__);                        \
  if (!result.IsOk()) [[unlikely]]                    \
    return std::move(result).GetStatus();             \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

// Usage: ASSIGN_OR_RETURN(const int count, ParseCount(text));
#define ASSIGN_OR_RETURN(target, ...) \
  TALLYDB_ASSIGN_OR_RETURN(TALLYDB_CONCATENATE(macro_result_, __COUNTER__), target, __VA_ARGS__)
