#pragma once

// The types inet and cidr.

#include <string>
#include <string_view>

#include "base/coding.h"
#include "sql/types/value.h"

namespace tallydb::sql {

struct NetworkAddress {
  std::string bytes;  // 4 for IPv4, 16 for IPv6.
  int prefix_length = 0;

  int GetBitCount() const { return static_cast<int>(bytes.size()) * 8; }
  // Returns `bytes` with zeros after the first `bit_count` bits.
  std::string GetPrefix(int bit_count) const;
  NetworkAddress GetNetwork() const { return {GetPrefix(prefix_length), prefix_length}; }
  // True if the network of `other` is this one or a part of it.
  bool Contains(const NetworkAddress& other) const;
  std::string FormatHost() const;
};

// The bytes of the value are the size, the network, the prefix length and the address, so that
// their order is PostgreSQL's.
Value MakeNetworkValue(TypeId type, const NetworkAddress& address, Arena& arena);
NetworkAddress GetNetworkAddress(const Value& value);

Status ParseNetworkText(TypeId type, std::string_view text, Arena& arena, Value& result);
// The output of inet omits the full prefix length, unless `has_prefix_length`.
std::string FormatNetworkText(const Value& value, bool has_prefix_length = false);
Status ReadNetworkBinary(TypeId type, ByteReader& reader, Arena& arena, Value& result);
void AppendNetworkBinary(TypeId type, const Value& value, std::string& output);

}  // namespace tallydb::sql
