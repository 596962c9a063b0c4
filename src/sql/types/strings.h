#pragma once

// Helpers for UTF-8 text and for hand-written scanners.

#include <fmt/format.h>

#include <algorithm>
#include <cstddef>
#include <string>
#include <string_view>

namespace tallydb::sql {

inline constexpr std::string_view kWhitespaceCharacters = " \t\n\r\f\v";
inline constexpr std::string_view kDigitCharacters = "0123456789";
inline constexpr std::string_view kLowercaseLetters = "abcdefghijklmnopqrstuvwxyz";

// Unlike std::string_view::find, this makes no call to memchr.
constexpr bool IsOneOf(char character, std::string_view characters) {
  return std::ranges::find(characters, character) != characters.end();
}

// Each word of `list` is between spaces.
inline bool ContainsWord(std::string_view list, std::string_view word) {
  return word.find(' ') == std::string_view::npos &&
         list.find(fmt::format(" {} ", word)) != std::string_view::npos;
}

// Removes the longest prefix of `text` that consists of `characters`, and returns it.
inline std::string_view ConsumeWhile(std::string_view& text, std::string_view characters) {
  const std::string_view prefix(text.begin(),
                                std::ranges::find_if_not(text, [characters](char character) {
                                  return IsOneOf(character, characters);
                                }));
  text.remove_prefix(prefix.size());
  return prefix;
}

inline bool ConsumeCharacter(std::string_view& text, char character) {
  if (!text.starts_with(character)) return false;
  text.remove_prefix(1);
  return true;
}

// Consumes an optional sign. Returns true for a minus sign.
inline bool ConsumeSign(std::string_view& text) {
  return !ConsumeCharacter(text, '+') && ConsumeCharacter(text, '-');
}

inline std::string_view TrimWhitespace(std::string_view text) {
  ConsumeWhile(text, kWhitespaceCharacters);
  while (!text.empty() && IsOneOf(text.back(), kWhitespaceCharacters)) text.remove_suffix(1);
  return text;
}

inline void AppendZeroPadded(uint64_t number, size_t width, std::string& output) {
  const fmt::format_int digits(number);
  for (size_t size = digits.size(); size < width; ++size) output += '0';
  for (const char digit : std::string_view(digits.data(), digits.size())) output += digit;
}

// Converts ASCII letters only, as PostgreSQL does in the C locale.
std::string ConvertToLowercase(std::string_view text);

constexpr bool IsContinuationByte(char byte) { return (byte & 0xC0) == 0x80; }

// Returns the code point of `bytes`, one character that is not ASCII. Returns U+FFFD for invalid
// UTF-8, which release 0.2.0 could store.
char32_t DecodeMultibyteCharacter(std::string_view bytes);

// Removes the first byte of `text` and the continuation bytes after it, and returns their code
// point. Requires !text.empty().
inline char32_t ConsumeCodePoint(std::string_view& text) {
  size_t size_bytes = 1;
  while (size_bytes < text.size() && IsContinuationByte(text[size_bytes])) ++size_bytes;
  const std::string_view bytes(text.data(), size_bytes);
  text.remove_prefix(size_bytes);
  return size_bytes == 1 && (bytes[0] & 0x80) == 0 ? static_cast<uint8_t>(bytes[0])
                                                   : DecodeMultibyteCharacter(bytes);
}

inline char32_t GetFirstCodePoint(std::string_view text) { return ConsumeCodePoint(text); }

inline size_t CountCharacters(std::string_view text) {
  return text.size() - std::ranges::count_if(text, IsContinuationByte);
}

// Returns the first `character_count` characters of `text`, or all of it.
inline std::string_view GetCharacterPrefix(std::string_view text, size_t character_count) {
  if (character_count >= text.size()) return text;
  size_t offset = 0;
  for (; offset < text.size(); ++offset) {
    if (!IsContinuationByte(text[offset]) && character_count-- == 0) break;
  }
  return text.substr(0, offset);
}

// Returns the longest prefix of at most `size_bytes` that ends at a character boundary.
inline std::string_view GetBytePrefix(std::string_view text, size_t size_bytes) {
  if (text.size() <= size_bytes) return text;
  while (size_bytes > 0 && IsContinuationByte(text[size_bytes])) --size_bytes;
  return text.substr(0, size_bytes);
}

// Requires !text.empty().
inline std::string_view DropLastCharacter(std::string_view text) {
  return GetBytePrefix(text, text.size() - 1);
}

// Truncates `text` to the size of the type `name`.
inline std::string_view TruncateName(std::string_view text) { return GetBytePrefix(text, 63); }

}  // namespace tallydb::sql
