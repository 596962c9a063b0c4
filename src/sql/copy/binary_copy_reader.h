#pragma once

// The binary format of COPY.

#include "sql/copy/copy_format.h"

namespace tallydb::sql {

// The signature, no flags and no extension.
inline constexpr std::string_view kBinaryCopyHeader{"PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0", 19};
inline constexpr std::string_view kBinaryCopyTrailer = "\377\377";

// Splits a byte stream into rows of `field_count` fields.
class BinaryCopyReader {
 public:
  BinaryCopyReader(size_t field_count, CopyReader::Source source)
      : source_(std::move(source)), fields_(field_count) {}

  // Returns false at the end of the stream, which it has then consumed entirely.
  Result<bool> ReadRow();
  // Valid until the next ReadRow. `text` is the binary form of the value.
  std::span<const CopyField> GetFields() const { return fields_; }

 private:
  // Reads until `size_bytes` bytes follow `row_offset_`. Returns false if the stream ends first.
  Result<bool> FillBuffer(size_t size_bytes);
  // The same, but the end of the stream is an error.
  Status RequireBytes(size_t size_bytes);
  Status ReadHeader();
  Status ReadFields();

  CopyReader::Source source_;
  std::vector<CopyField> fields_;
  std::string buffer_;
  size_t row_offset_ = 0;
  bool has_read_header_ = false;
};

}  // namespace tallydb::sql
