#pragma once

#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <cstring>
#include <iterator>
#include <string>
#include <string_view>

namespace tallydb {

template <typename Integer>
void StoreBigEndian(char* destination, Integer value) {
  value = boost::endian::native_to_big(value);
  std::memcpy(destination, &value, sizeof(value));
}

template <typename Integer>
Integer LoadBigEndian(const char* source) {
  Integer value;
  std::memcpy(&value, source, sizeof(value));
  return boost::endian::big_to_native(value);
}

template <typename Integer>
void AppendBigEndian(std::string& output, Integer value) {
  char bytes[sizeof(value)];
  StoreBigEndian(bytes, value);
  output.append(bytes, sizeof(bytes));
}

// Writes at most 10 bytes of unsigned LEB128, and returns the iterator after them.
template <typename OutputIterator>
OutputIterator WriteVarint(OutputIterator output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<char>(value | 0x80);
  *output++ = static_cast<char>(value);
  return output;
}

inline void AppendVarint(std::string& output, uint64_t value) {
  WriteVarint(std::back_inserter(output), value);
}

inline void AppendLengthPrefixed(std::string& output, std::string_view bytes) {
  AppendVarint(output, bytes.size());
  output.append(bytes);
}

// Decodes untrusted bytes. A read past the end returns zero or an empty view and sets HasFailed,
// so a caller checks once after a sequence of reads, and in the condition of every loop.
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : remaining_(bytes) {}

  bool HasFailed() const { return has_failed_; }
  bool IsAtEnd() const { return remaining_.empty(); }
  std::string_view GetRemaining() const { return remaining_; }

  std::string_view ReadBytes(uint64_t size_bytes) {
    if (size_bytes > remaining_.size()) [[unlikely]] {
      MarkFailed();
      return {};
    }
    const std::string_view bytes(remaining_.data(), size_bytes);
    remaining_.remove_prefix(size_bytes);
    return bytes;
  }

  template <typename Integer>
  Integer ReadBigEndian() {
    const std::string_view bytes = ReadBytes(sizeof(Integer));
    return bytes.empty() ? Integer{} : LoadBigEndian<Integer>(bytes.data());
  }

  [[gnu::always_inline]] uint64_t ReadVarint() {
    if (!remaining_.empty() && static_cast<uint8_t>(remaining_.front()) < 0x80) {
      const auto byte = static_cast<uint8_t>(remaining_.front());
      remaining_.remove_prefix(1);
      return byte;
    }
    uint64_t value = 0;
    for (int shift = 0; shift < 64 && !remaining_.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(remaining_.front());
      remaining_.remove_prefix(1);
      value |= uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) return value;
    }
    MarkFailed();
    return 0;
  }

  std::string_view ReadLengthPrefixed() { return ReadBytes(ReadVarint()); }

  // Reads a string that ends with a NUL byte, and consumes that byte.
  std::string_view ReadNulTerminated() {
    const std::string_view text = ReadBytes(remaining_.find('\0'));
    ReadBytes(1);
    return text;
  }

  void MarkFailed() {
    has_failed_ = true;
    remaining_ = {};
  }

 private:
  std::string_view remaining_;
  bool has_failed_ = false;
};

}  // namespace tallydb
