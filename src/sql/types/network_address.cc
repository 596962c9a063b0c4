#include "sql/types/network_address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

#include "sql/types/errors.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

constexpr size_t kIpv4SizeBytes = 4;
constexpr size_t kIpv6SizeBytes = 16;

// Returns the address family of PostgreSQL's binary format.
uint8_t GetFamilyCode(size_t size_bytes) { return size_bytes == kIpv4SizeBytes ? 2 : 3; }

bool ParseDecimal(std::string_view digits, int maximum, int& number) {
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  return error == std::errc() && end == digits.end() && digits[0] != '-' && number <= maximum;
}

// Appends up to four octets to `bytes`.
bool ParseOctets(std::string_view text, std::string& bytes) {
  while (!text.empty() && bytes.size() < kIpv4SizeBytes) {
    const size_t size = std::min(text.find('.'), text.size());
    int octet = 0;
    if (!ParseDecimal(text.substr(0, size), UINT8_MAX, octet)) return false;
    bytes += static_cast<char>(octet);
    text.remove_prefix(std::min(size + 1, text.size()));
  }
  return text.empty() && !bytes.empty();
}

// Appends up to eight hexadecimal `digits` to `bytes`. An odd last one is the upper half of an
// octet.
bool ParseHexadecimalOctets(std::string digits, std::string& bytes) {
  if (digits.empty() || digits.size() > 2 * kIpv4SizeBytes ||
      !std::ranges::all_of(digits, absl::ascii_isxdigit))
    return false;
  if (digits.size() % 2 != 0) digits += '0';
  bytes += absl::HexStringToBytes(digits);
  return true;
}

// Sets `bytes` unless `host` is invalid. An IPv4 address is not padded.
bool ParseHost(TypeId type, std::string host, bool is_ipv6, std::string& bytes) {
  if (!is_ipv6) {
    return type == TypeId::kCidr && (host.starts_with("0x") || host.starts_with("0X"))
               ? ParseHexadecimalOctets(host.substr(2), bytes)
               : ParseOctets(host, bytes);
  }
  // PostgreSQL pads an embedded IPv4 address, and inet_pton does not.
  for (auto dot_count = std::ranges::count(host, '.'); dot_count > 0 && dot_count < 3; ++dot_count)
    host += ".0";
  bytes.resize(kIpv6SizeBytes);
  return inet_pton(AF_INET6, host.c_str(), bytes.data()) == 1;
}

// Returns the prefix length of the address class, extended to the octets that were written.
int InferPrefixLength(uint8_t first_octet, int given_bit_count) {
  if (first_octet >= 240) return 32;
  if (first_octet == 224 && given_bit_count == 8) return 4;
  if (first_octet >= 224 || first_octet < 128) return given_bit_count;
  return std::max(given_bit_count, first_octet >= 192 ? 24 : 16);
}

}  // namespace

std::string NetworkAddress::GetPrefix(int bit_count) const {
  std::string prefix = bytes;
  for (char& byte : prefix) {
    byte = static_cast<char>(byte & 0xFF00 >> std::clamp(bit_count, 0, 8));
    bit_count -= 8;
  }
  return prefix;
}

bool NetworkAddress::Contains(const NetworkAddress& other) const {
  return prefix_length <= other.prefix_length &&
         GetPrefix(prefix_length) == other.GetPrefix(prefix_length);
}

std::string NetworkAddress::FormatHost() const {
  char text[INET6_ADDRSTRLEN];
  return inet_ntop(bytes.size() == kIpv4SizeBytes ? AF_INET : AF_INET6, bytes.data(), text,
                   sizeof(text));
}

Value MakeNetworkValue(TypeId type, const NetworkAddress& address, Arena& arena) {
  return Value::MakeBytes(
      type, arena.CopyBytes(static_cast<char>(address.bytes.size()) + address.GetNetwork().bytes +
                            static_cast<char>(address.prefix_length) + address.bytes));
}

NetworkAddress GetNetworkAddress(const Value& value) {
  const std::string_view bytes = value.GetBytes();
  const size_t middle = bytes.size() / 2;
  return {std::string(bytes.substr(middle + 1)), static_cast<uint8_t>(bytes[middle])};
}

Status ParseNetworkText(TypeId type, std::string_view text, Arena& arena, Value& result) {
  const std::string host(text.substr(0, text.find('/')));
  const bool has_prefix_length = host.size() < text.size();
  const bool is_ipv6 = host.find(':') != std::string::npos;
  NetworkAddress address;
  bool is_valid = ParseHost(type, host, is_ipv6, address.bytes);
  const int given_bit_count = address.GetBitCount();
  if (!is_ipv6) address.bytes.resize(kIpv4SizeBytes);
  address.prefix_length = address.GetBitCount();
  if (has_prefix_length)
    is_valid &=
        ParseDecimal(text.substr(host.size() + 1), address.GetBitCount(), address.prefix_length);
  if (type == TypeId::kCidr && host.ends_with('.')) is_valid = false;
  if (is_ipv6 && text.substr(host.size()).starts_with("/0") && !text.ends_with("/0"))
    is_valid = false;

  const bool lacks_octets = address.prefix_length / 8 * 8 > given_bit_count;
  if (!is_valid || (type == TypeId::kInet && lacks_octets)) return MakeInputSyntaxError(type, text);
  if (lacks_octets && !has_prefix_length)
    address.prefix_length = InferPrefixLength(address.bytes[0], given_bit_count);
  if (type == TypeId::kCidr && address.GetNetwork().bytes != address.bytes)
    return MakeError(StatusCode::kInvalidTextRepresentation, "invalid cidr value: \"{}\"", text)
        .WithDetail("Value has bits set to right of mask.");
  result = MakeNetworkValue(type, address, arena);
  return MakeOkStatus();
}

std::string FormatNetworkText(const Value& value, bool has_prefix_length) {
  const NetworkAddress address = GetNetworkAddress(value);
  if (!has_prefix_length && value.GetType() == TypeId::kInet &&
      address.prefix_length == address.GetBitCount())
    return address.FormatHost();
  return fmt::format("{}/{}", address.FormatHost(), address.prefix_length);
}

Status ReadNetworkBinary(TypeId type, ByteReader& reader, Arena& arena, Value& result) {
  const auto family_code = reader.ReadBigEndian<uint8_t>();
  NetworkAddress address{.prefix_length = reader.ReadBigEndian<uint8_t>()};
  reader.ReadBytes(1);  // Whether the sender's type was cidr.
  const auto size_bytes = reader.ReadBigEndian<uint8_t>();
  address.bytes = reader.ReadBytes(size_bytes);
  if (reader.HasFailed()) return MakeOkStatus();  // The caller reports it.
  if ((size_bytes != kIpv4SizeBytes && size_bytes != kIpv6SizeBytes) ||
      family_code != GetFamilyCode(size_bytes) || address.prefix_length > address.GetBitCount() ||
      (type == TypeId::kCidr && address.GetNetwork().bytes != address.bytes)) {
    return MakeError(StatusCode::kInvalidBinaryRepresentation, "invalid binary {} value",
                     FormatType(type));
  }
  result = MakeNetworkValue(type, address, arena);
  return MakeOkStatus();
}

void AppendNetworkBinary(TypeId type, const Value& value, std::string& output) {
  const NetworkAddress address = GetNetworkAddress(value);
  AppendBigEndian(output, GetFamilyCode(address.bytes.size()));
  AppendBigEndian<uint8_t>(output, address.prefix_length);
  AppendBigEndian<uint8_t>(output, type == TypeId::kCidr ? 1 : 0);
  AppendBigEndian<uint8_t>(output, address.bytes.size());
  output += address.bytes;
}

}  // namespace tallydb::sql
