#pragma once

// The text and CSV formats of COPY.

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "sql/types/character_encoding.h"

namespace tallydb::sql {

inline constexpr size_t kMaximumCopyLineSizeBytes = 64 << 20;

struct CopyFormat {
  bool is_csv = false;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null_text = "\\N";
  bool is_binary = false;
  const CharacterEncoding* encoding = nullptr;
};

struct CopyField {
  std::string_view text;  // Without quotes and escapes.
  bool is_null = false;   // The raw field equals CopyFormat::null_text.
};

// Appends one field that is not NULL. `should_force_quote` applies to CSV only.
void AppendCopyField(const CopyFormat& format, std::string_view text, bool should_force_quote,
                     std::string& output);

// Splits a byte stream into rows and fields. Lines end with LF, CRLF or CR, all as the first line
// does. A UTF-8 byte order mark at the start is skipped.
class CopyReader {
 public:
  // Returns the next bytes of the stream, or an empty view at its end.
  using Source = absl::AnyInvocable<Result<std::string_view>()>;

  CopyReader(CopyFormat format, Source source)
      : format_(std::move(format)), source_(std::move(source)) {}

  // Returns false at the end of the stream, which it has then consumed entirely.
  Result<bool> ReadRow();

  // These describe the last ReadRow call, and are valid until the next one.
  std::span<const CopyField> GetFields() const { return fields_; }
  std::string_view GetLine() const { return line_; }
  uint64_t GetLineNumber() const { return line_number_; }

 private:
  enum class LineEnding : uint8_t { kUnknown, kLf, kCrLf, kCr };

  // Reads until `size_bytes` bytes follow `line_offset_`. Returns false if the stream ends first.
  Result<bool> FillBuffer(size_t size_bytes);
  Result<bool> ReadLine();
  // Ends the line at `size_bytes`, where the buffer has a CR or LF.
  Status FinishLine(size_t size_bytes);
  Status SplitTextLine();
  Status SplitCsvLine();

  const CopyFormat format_;
  Source source_;
  bool is_source_exhausted_ = false;
  LineEnding line_ending_ = LineEnding::kUnknown;
  std::string buffer_;
  size_t line_offset_ = 0;  // Of the next line in `buffer_`.
  std::string_view line_;
  std::string decoded_line_;
  uint64_t line_number_ = 0;
  std::string unescaped_bytes_;  // Reserved per line, so that `fields_` can point into it.
  std::vector<CopyField> fields_;
};

}  // namespace tallydb::sql
