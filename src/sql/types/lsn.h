#pragma once

// PostgreSQL's log sequence numbers. A pg_lsn value has the 8 big-endian bytes of one.

#include <charconv>

#include "base/coding.h"
#include "sql/types/errors.h"
#include "sql/types/value.h"

namespace tallydb::sql {

using Lsn = uint64_t;

inline std::string FormatLsn(Lsn lsn) {
  return fmt::format("{:X}/{:X}", lsn >> 32, static_cast<uint32_t>(lsn));
}

inline Result<Lsn> ParseLsn(std::string_view text) {
  const size_t separator_offset = text.find('/');
  if (separator_offset == std::string_view::npos) return MakeInputSyntaxError(TypeId::kLsn, text);
  Lsn lsn = 0;
  for (const auto digits : {text.substr(0, separator_offset), text.substr(separator_offset + 1)}) {
    uint32_t half = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), half, 16);
    if (error != std::errc() || end != digits.end() || digits.size() > 8)
      return MakeInputSyntaxError(TypeId::kLsn, text);
    lsn = lsn << 32 | half;
  }
  return lsn;
}

inline Lsn GetLsn(const Value& value) { return LoadBigEndian<Lsn>(value.GetBytes().data()); }

inline Value MakeLsnValue(Lsn lsn, Arena& arena) {
  char* bytes = arena.AllocateBytes(sizeof(lsn));
  StoreBigEndian(bytes, lsn);
  return Value::MakeBytes(TypeId::kLsn, {bytes, sizeof(lsn)});
}

}  // namespace tallydb::sql
