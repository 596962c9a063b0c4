#include "sql/copy/copy_format.h"

#include <algorithm>
#include <charconv>

#include "sql/types/large_values.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::string_view kEndOfDataMarker = "\\.";
// Parallel lists: the letter after a backslash, and the control character that it stands for.
constexpr std::string_view kEscapeLetters = "bfnrtv";
constexpr std::string_view kEscapedControls = "\b\f\n\r\t\v";

void AppendTextField(const CopyFormat& format, std::string_view text, std::string& output) {
  // CopyReader would skip it at the start of the data.
  if (text.starts_with(kByteOrderMark) && format.encoding == nullptr) {
    output += R"(\357\273\277)";
    text.remove_prefix(kByteOrderMark.size());
  }
  for (const char character : text) {
    const size_t control_index = static_cast<unsigned char>(character) < ' '
                                     ? kEscapedControls.find(character)
                                     : std::string_view::npos;
    const bool is_control = control_index != std::string_view::npos;
    if (is_control || character == '\\' || character == format.delimiter) output.push_back('\\');
    output.push_back(is_control ? kEscapeLetters[control_index] : character);
  }
}

// Decodes the escape sequence at the start of `text`, which follows a backslash and is not empty.
char ConsumeEscape(std::string_view& text) {
  const bool is_hexadecimal = text.front() == 'x';
  const char* const digits = text.data() + (is_hexadecimal ? 1 : 0);
  unsigned number = 0;
  const auto [digits_end, error] = std::from_chars(
      digits, text.data() + std::min<size_t>(text.size(), 3), number, is_hexadecimal ? 16 : 8);
  if (error == std::errc()) {
    text.remove_prefix(digits_end - text.data());
    return static_cast<char>(number);
  }
  const char letter = text.front();
  text.remove_prefix(1);
  const size_t letter_index = kEscapeLetters.find(letter);
  return letter_index == std::string_view::npos ? letter : kEscapedControls[letter_index];
}

// Returns the number of bytes before the first line break or `special_byte`. Each search is a
// memchr.
size_t CountPlainBytes(std::string_view text, char special_byte) {
  constexpr size_t kSearchedSizeBytes = 256;  // The text can have many lines, and no LF.
  for (size_t offset = 0; offset < text.size(); offset += kSearchedSizeBytes) {
    std::string_view part = text.substr(offset, kSearchedSizeBytes);
    for (const char byte : {'\n', '\r', special_byte}) part = part.substr(0, part.find(byte));
    if (part.size() < kSearchedSizeBytes) return offset + part.size();
  }
  return text.size();
}

}  // namespace

void AppendCopyField(const CopyFormat& format, std::string_view text, bool should_force_quote,
                     std::string& output) {
  if (!format.is_csv) return AppendTextField(format, text, output);
  const bool needs_quotes =
      should_force_quote || text == format.null_text || text == kEndOfDataMarker ||
      text.starts_with(kByteOrderMark) || std::ranges::any_of(text, [&](char byte) {
        return byte == format.delimiter || byte == format.quote || byte == '\n' || byte == '\r';
      });
  if (!needs_quotes) {
    output.append(text);
    return;
  }
  output.push_back(format.quote);
  for (const char character : text) {
    if (character == format.quote || character == format.escape) output.push_back(format.escape);
    output.push_back(character);
  }
  output.push_back(format.quote);
}

Result<bool> CopyReader::ReadRow() {
  line_ = {};
  if (++line_number_ == 1) {
    RETURN_IF_ERROR(FillBuffer(kByteOrderMark.size()).GetStatus());
    if (buffer_.starts_with(kByteOrderMark)) line_offset_ = kByteOrderMark.size();
    if (line_offset_ != 0 && format_.encoding != nullptr) {
      return MakeError(StatusCode::kBadCopyFileFormat,
                       "data starts with a UTF-8 byte order mark, but its encoding is given as {}",
                       format_.encoding->name);
    }
  }
  ASSIGN_OR_RETURN(const bool has_line, ReadLine());
  if (!has_line) return false;
  const bool has_line_ending = line_.data() + line_.size() != buffer_.data() + line_offset_;
  // In CSV, the marker's text without a line ending is a value.
  if (line_ == kEndOfDataMarker && (has_line_ending || !format_.is_csv)) {
    // PostgreSQL discards what follows the marker. Rows there would be lost without a message.
    for (;;) {
      ASSIGN_OR_RETURN(const bool has_trailing_line, ReadLine());
      if (!has_trailing_line) return false;
      if (!line_.empty()) {
        return Status(StatusCode::kBadCopyFileFormat, "data follows the end-of-copy marker");
      }
    }
  }
  if (format_.encoding != nullptr) {
    ASSIGN_OR_RETURN(decoded_line_, DecodeText(*format_.encoding, std::exchange(line_, {})));
    line_ = decoded_line_;
  } else if (Status status = ValidateUtf8(line_); !status.IsOk()) {
    line_ = {};
    return std::move(status).WithHint(
        "If the data is not UTF-8, add an option such as ENCODING 'WIN1252'. Convert UTF-16 "
        "first.");
  }
  fields_.clear();
  unescaped_bytes_.clear();
  unescaped_bytes_.reserve(line_.size());
  RETURN_IF_ERROR(format_.is_csv ? SplitCsvLine() : SplitTextLine());
  return true;
}

Result<bool> CopyReader::FillBuffer(size_t size_bytes) {
  while (buffer_.size() - line_offset_ < size_bytes) {
    if (is_source_exhausted_) return false;
    if (size_bytes > kMaximumCopyLineSizeBytes) {
      return MakeError(StatusCode::kProgramLimitExceeded, "COPY line exceeds {} bytes",
                       kMaximumCopyLineSizeBytes)
          .WithHint("Look for a quotation mark that is not closed.");
    }
    buffer_.erase(0, std::exchange(line_offset_, 0));
    if (buffer_.empty() && buffer_.capacity() > kLargeValueSizeBytes) {  // The source can block.
      std::string().swap(buffer_);
      std::string().swap(unescaped_bytes_);
    }
    ASSIGN_OR_RETURN(const std::string_view bytes, source_());
    is_source_exhausted_ = bytes.empty();
    buffer_.append(bytes);
  }
  return true;
}

Result<bool> CopyReader::ReadLine() {
  bool is_quoted = false;
  bool is_escaped = false;
  for (size_t size_bytes = 0;;) {
    ASSIGN_OR_RETURN(const bool has_more_bytes, FillBuffer(size_bytes + 1));
    const std::string_view available = std::string_view(buffer_).substr(line_offset_);
    if (!has_more_bytes) {
      line_ = available;
      line_offset_ = buffer_.size();
      return !line_.empty();
    }
    if (size_bytes == 0)
      size_bytes = CountPlainBytes(available, format_.is_csv ? format_.quote : '\\');
    for (; size_bytes < available.size(); ++size_bytes) {
      const char character = available[size_bytes];
      if (std::exchange(is_escaped, false)) continue;
      if (format_.is_csv && character == format_.quote) {
        is_quoted = !is_quoted;
      } else if (format_.is_csv ? is_quoted && character == format_.escape : character == '\\') {
        is_escaped = true;
      } else if ((character == '\n' || character == '\r') && !is_quoted) {
        RETURN_IF_ERROR(FinishLine(size_bytes));
        return true;
      }
    }
  }
}

Status CopyReader::FinishLine(size_t size_bytes) {
  LineEnding ending = LineEnding::kLf;
  if (buffer_[line_offset_ + size_bytes] == '\r') {
    ASSIGN_OR_RETURN(const bool has_next_byte, FillBuffer(size_bytes + 2));
    const bool precedes_lf = has_next_byte && buffer_[line_offset_ + size_bytes + 1] == '\n';
    ending = precedes_lf ? LineEnding::kCrLf : LineEnding::kCr;
  }
  if (line_ending_ == LineEnding::kUnknown) line_ending_ = ending;
  if (ending != line_ending_) {
    return MakeError(StatusCode::kBadCopyFileFormat, "{} {} found in data",
                     format_.is_csv ? "unquoted" : "literal",
                     ending == LineEnding::kLf ? "newline" : "carriage return")
        .WithHint("Every line must end like the first one. Quote or escape a line break in data.");
  }
  line_ = std::string_view(buffer_).substr(line_offset_, size_bytes);
  line_offset_ += size_bytes + (ending == LineEnding::kCrLf ? 2 : 1);
  return MakeOkStatus();
}

Status CopyReader::SplitTextLine() {
  const bool has_backslash = line_.find('\\') != std::string_view::npos;
  for (size_t begin = 0; begin <= line_.size();) {
    size_t end =
        has_backslash ? begin : std::min(line_.find(format_.delimiter, begin), line_.size());
    bool has_escapes = false;
    for (; end < line_.size() && line_[end] != format_.delimiter; ++end) {
      if (line_[end] != '\\') continue;
      has_escapes = true;
      if (++end < line_.size() && line_[end] == '.') {
        return Status(StatusCode::kBadCopyFileFormat, "end-of-copy marker corrupt");
      }
    }
    std::string_view raw_text = line_.substr(begin, end - begin);
    CopyField& field = fields_.emplace_back(CopyField{raw_text, raw_text == format_.null_text});
    begin = std::min(end, line_.size()) + 1;
    if (!has_escapes || field.is_null) continue;
    const size_t offset = unescaped_bytes_.size();
    while (!raw_text.empty()) {
      const char character = raw_text.front();
      raw_text.remove_prefix(1);
      if (character != '\\') {
        unescaped_bytes_.push_back(character);
      } else if (!raw_text.empty()) {
        unescaped_bytes_.push_back(ConsumeEscape(raw_text));
      }
    }
    field.text = std::string_view(unescaped_bytes_).substr(offset);
    RETURN_IF_ERROR(ValidateUtf8(field.text));
  }
  return MakeOkStatus();
}

Status CopyReader::SplitCsvLine() {
  for (size_t begin = 0; begin <= line_.size();) {
    const size_t offset = unescaped_bytes_.size();
    size_t end = begin;
    bool is_quoted = false;
    for (; end < line_.size() && (is_quoted || line_[end] != format_.delimiter); ++end) {
      const char next = end + 1 < line_.size() ? line_[end + 1] : '\0';
      if (is_quoted && line_[end] == format_.escape &&
          (next == format_.quote || next == format_.escape)) {
        unescaped_bytes_.push_back(line_[++end]);
      } else if (line_[end] == format_.quote) {
        is_quoted = !is_quoted;
      } else {
        unescaped_bytes_.push_back(line_[end]);
      }
    }
    if (is_quoted) return Status(StatusCode::kBadCopyFileFormat, "unterminated CSV quoted field");
    fields_.push_back({std::string_view(unescaped_bytes_).substr(offset),
                       line_.substr(begin, end - begin) == format_.null_text});
    begin = end + 1;
  }
  return MakeOkStatus();
}

}  // namespace tallydb::sql
