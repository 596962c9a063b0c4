#pragma once

#include <gtest/gtest.h>

#include <ostream>

#include "base/status.h"

namespace tallydb {

inline void PrintTo(StatusCode code, std::ostream* output) { *output << FormatSqlState(code); }

inline ::testing::AssertionResult CheckIsOk(const Status& status) {
  if (status.IsOk()) return ::testing::AssertionSuccess();
  return ::testing::AssertionFailure() << status.ToString();
}

template <typename T>
::testing::AssertionResult CheckIsOk(const Result<T>& result) {
  return CheckIsOk(result.GetStatus());
}

// Returns the value of `result`; aborts the test executable if it holds an error.
template <typename T>
T GetValueOrAbort(Result<T> result) {
  CHECK(result.IsOk(), "{}", result.GetStatus().ToString());
  return *std::move(result);
}

}  // namespace tallydb

#define ASSERT_OK(...) ASSERT_TRUE(::tallydb::CheckIsOk(__VA_ARGS__))
#define EXPECT_OK(...) EXPECT_TRUE(::tallydb::CheckIsOk(__VA_ARGS__))
