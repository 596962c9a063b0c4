#pragma once

// Conversion between UTF-8, in which all text is stored, and the single-byte encodings of clients
// and files. A null CharacterEncoding pointer means UTF-8.

#include <string>
#include <string_view>

#include "sql/types/value.h"

namespace tallydb::sql {

struct CharacterEncoding {
  std::string_view name;  // PostgreSQL's.
  const char* iconv_name;
};

// Ignores letter case and punctuation. Fails with 0A000 for another encoding of PostgreSQL, and
// otherwise with 22023.
Result<const CharacterEncoding*> ResolveEncoding(std::string_view name);

// These fail with 22P05 for a character that the other encoding lacks. DecodeText also rejects NUL.
Result<std::string> DecodeText(const CharacterEncoding& encoding, std::string_view bytes);
// Converts the end of `text`, from `offset`, in place. It also does so after an error, with a
// question mark for each such character.
Status EncodeTextSuffix(const CharacterEncoding& encoding, std::string& text, size_t offset = 0);
// Converts every string in `value`, for AppendBinary.
Result<Value> EncodeValueStrings(const CharacterEncoding& encoding, const Value& value,
                                 Arena& arena);

}  // namespace tallydb::sql
