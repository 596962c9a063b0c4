#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <type_traits>

namespace tallydb {

// Distinct types: passing an Epoch as a LogIndex is a compile error.
enum class LogIndex : uint64_t {};    // Index of a log entry; the first entry is 1.
enum class Epoch : uint64_t {};       // A Raft term.
enum class NodeId : uint64_t {};      // Identity of one data directory; never reused; 0 is none.
enum class KeyspaceId : uint32_t {};  // Key prefix of one table or index; never reused.

template <typename Id>
  requires std::is_enum_v<Id>
constexpr std::underlying_type_t<Id> ToInteger(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

constexpr LogIndex operator+(LogIndex index, uint64_t count) {
  return LogIndex{ToInteger(index) + count};
}
constexpr LogIndex operator-(LogIndex index, uint64_t count) {
  return LogIndex{ToInteger(index) - count};
}
constexpr uint64_t operator-(LogIndex left, LogIndex right) {
  return ToInteger(left) - ToInteger(right);
}
constexpr LogIndex& operator++(LogIndex& index) { return index = index + 1; }

// Identifies one log entry on every node. The order is Raft's "at least as up to date".
struct LogPosition {
  Epoch epoch{};
  LogIndex index{};

  auto operator<=>(const LogPosition&) const = default;
};

// fmt prints an enumeration through this function.
constexpr uint64_t format_as(LogIndex index) { return ToInteger(index); }
constexpr uint64_t format_as(Epoch epoch) { return ToInteger(epoch); }
constexpr uint64_t format_as(NodeId id) { return ToInteger(id); }
constexpr uint32_t format_as(KeyspaceId id) { return ToInteger(id); }

}  // namespace tallydb
