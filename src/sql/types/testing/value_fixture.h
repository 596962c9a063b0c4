#pragma once

#include <gtest/gtest.h>

#include <string>
#include <string_view>

#include "base/testing/status_assertions.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {

// Gives a test an evaluation context without a session, and values from their text.
class ValueFixture : public ::testing::Test {
 protected:
  Value ParseValue(Type type, std::string_view text) {
    Value value;
    const Status status = ParseText(context_, type, arena_.CopyBytes(text), value);
    CHECK(status.IsOk(), "text={}: {}", text, status.ToString());
    return value;
  }
  Value ParseValue(TypeId type, std::string_view text) { return ParseValue(Type{type}, text); }

  // Returns the text of `value`, or the SQLSTATE of a failed `status`.
  std::string FormatOutcome(const Status& status, const Value& value) const {
    return status.IsOk() ? FormatValue(value, context_) : FormatSqlState(status.GetCode());
  }

  Arena arena_;
  EvaluationContext context_{.arena = &arena_};
};

}  // namespace tallydb::sql
