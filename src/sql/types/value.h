#pragma once

#include <bit>
#include <cstdint>
#include <string_view>
#include <type_traits>

#include "sql/types/arena.h"
#include "sql/types/type.h"

namespace tallydb::sql {

// The largest variable-length value. Functions that can enlarge a value fail with 54000 above it.
inline constexpr size_t kMaximumValueSizeBytes = size_t{256} << 20;
// The text form of a row of this size still fits the 32-bit length of a protocol message.
inline constexpr size_t kMaximumRowSizeBytes = size_t{512} << 20;

// One SQL value with its type, or an untyped NULL. A value does not own its variable-length data,
// which is in an Arena, a row buffer, a protocol message or a constant.
//
//   GetInteger: bool, int2, int4, int8, "char", oid and its aliases, xid, void,
//               date (days since 2000-01-01), timestamp[tz] (microseconds since 2000-01-01)
//   GetFloat:   float4, float8
//   GetBytes:   text, varchar, bpchar (padded), name, unknown, bytea, uuid (16 bytes), json,
//               jsonb (canonical text), interval (datetime.h), arrays and records (array.h)
//   numeric:    an inline coefficient and scale, or bytes; see numeric.h
class Value {
 public:
  constexpr Value() = default;  // NULL

  static constexpr Value MakeInteger(TypeId type, int64_t integer) {
    return {type, Storage::kInline, static_cast<uint64_t>(integer), 0};
  }
  static constexpr Value MakeFloat(TypeId type, double number) {
    return {type, Storage::kInline, std::bit_cast<uint64_t>(number), 0};
  }
  // Does not copy `bytes`.
  static Value MakeBytes(TypeId type, std::string_view bytes) {
    return {type, Storage::kBytes, reinterpret_cast<uintptr_t>(bytes.data()),
            static_cast<uint32_t>(bytes.size())};
  }
  // The numeric coefficient / 10^scale.
  static constexpr Value MakeNumeric(int64_t coefficient, uint32_t scale = 0) {
    return {TypeId::kNumeric, Storage::kInline, static_cast<uint64_t>(coefficient), scale};
  }
  static constexpr Value MakeBool(bool flag) { return MakeInteger(TypeId::kBool, flag ? 1 : 0); }
  static constexpr Value MakeInt2(int16_t integer) { return MakeInteger(TypeId::kInt2, integer); }
  static constexpr Value MakeInt4(int32_t integer) { return MakeInteger(TypeId::kInt4, integer); }
  static constexpr Value MakeInt8(int64_t integer) { return MakeInteger(TypeId::kInt8, integer); }
  static constexpr Value MakeVoid() { return MakeInteger(TypeId::kVoid, 0); }
  static constexpr Value MakeFloat8(double number) { return MakeFloat(TypeId::kFloat8, number); }
  static Value MakeText(std::string_view text) { return MakeBytes(TypeId::kText, text); }

  constexpr bool IsNull() const { return storage_ == Storage::kNull; }
  constexpr TypeId GetType() const { return type_; }  // kUnknown for NULL.
  constexpr bool HasBytes() const { return storage_ == Storage::kBytes; }

  constexpr bool GetBool() const { return payload_ != 0; }  // False for NULL.
  constexpr int64_t GetInteger() const { return static_cast<int64_t>(payload_); }
  constexpr double GetFloat() const { return std::bit_cast<double>(payload_); }
  std::string_view GetBytes() const { return {reinterpret_cast<const char*>(payload_), size_}; }
  // Requires a numeric with !HasBytes(), whose coefficient is GetInteger().
  constexpr uint32_t GetInlineScale() const { return size_; }

  // Requires !IsNull() and that `type` has the same representation.
  constexpr Value WithType(TypeId type) const { return {type, storage_, payload_, size_}; }

  // Returns an equal value whose variable-length data is in `arena`.
  Value CopyTo(Arena& arena) const {
    return HasBytes() ? MakeBytes(type_, arena.CopyBytes(GetBytes())) : *this;
  }

 private:
  enum class Storage : uint8_t { kNull, kInline, kBytes };

  constexpr Value(TypeId type, Storage storage, uint64_t payload, uint32_t size)
      : payload_(payload), size_(size), type_(type), storage_(storage) {}

  uint64_t payload_ = 0;
  uint32_t size_ = 0;
  TypeId type_ = TypeId::kUnknown;
  Storage storage_ = Storage::kNull;
};

static_assert(sizeof(Value) == 16 && std::is_trivially_copyable_v<Value>);

}  // namespace tallydb::sql
