#pragma once

#include <absl/time/time.h>

#include <cstdint>

#include "sql/types/arena.h"
#include "sql/types/collation.h"
#include "sql/types/time_zone.h"

namespace tallydb::sql {

class Catalog;
struct CharacterEncoding;  // character_encoding.h
class SessionServices;     // session_services.h

// The settings that select among the text forms of a value.
struct TextStyles {
  bool is_day_before_month = false;  // DateStyle DMY, for input.
  bool has_iso_8601_intervals = false;
};

// The state that casts, functions and text conversions read. The session fills it per statement.
struct EvaluationContext {
  Arena* arena = nullptr;              // Receives the variable-length data of results.
  SessionServices* session = nullptr;  // Can be null where only immutable functions run.
  TimeZone time_zone;                  // UTC by default; see ParseTimeZone.
  int64_t transaction_timestamp = 0;   // timestamptz values; see ConvertToTimestamp.
  int64_t statement_timestamp = 0;
  int extra_float_digits = 1;
  TextStyles styles;
  Collation collation = Collation::kDefault;  // Of the current call.
  // A long call fails with kQueryCanceled, and the planner leaves it to the execution.
  bool is_folding_constants = false;
  // In an execution: a setting has changed between two of its rows.
  bool has_changed_settings = false;
  uint64_t settings_version = 0;  // Equal versions have equal settings and current roles.
  // In a scan of a system table: the catalog with which the statement began.
  const Catalog* statement_catalog = nullptr;
  // In a replication stream: the catalog that names the values of regclass and the other aliases.
  const Catalog* stream_catalog = nullptr;
  const CharacterEncoding* client_encoding = nullptr;  // Of the strings in binary input.
};

}  // namespace tallydb::sql
