#include "sql/copy/binary_copy_reader.h"

#include "base/coding.h"

namespace tallydb::sql {

Result<bool> BinaryCopyReader::FillBuffer(size_t size_bytes) {
  if (size_bytes > kMaximumCopyLineSizeBytes)
    return MakeError(StatusCode::kProgramLimitExceeded, "COPY row exceeds {} bytes",
                     kMaximumCopyLineSizeBytes);
  while (buffer_.size() - row_offset_ < size_bytes) {
    buffer_.erase(0, std::exchange(row_offset_, 0));
    ASSIGN_OR_RETURN(const std::string_view bytes, source_());
    if (bytes.empty()) return false;
    buffer_.append(bytes);
  }
  return true;
}

Status BinaryCopyReader::RequireBytes(size_t size_bytes) {
  ASSIGN_OR_RETURN(const bool has_bytes, FillBuffer(size_bytes));
  return has_bytes ? MakeOkStatus()
                   : Status(StatusCode::kBadCopyFileFormat, "unexpected EOF in COPY data");
}

Status BinaryCopyReader::ReadHeader() {
  // A reader may ignore only the low 16 bits of the flags.
  constexpr size_t kFixedSizeBytes = 13;
  ASSIGN_OR_RETURN(const bool has_header, FillBuffer(kBinaryCopyHeader.size()));
  if (!has_header || !buffer_.starts_with(kBinaryCopyHeader.substr(0, kFixedSizeBytes)))
    return {StatusCode::kBadCopyFileFormat, "COPY file signature or flags not recognized"};
  const size_t size_bytes =
      kBinaryCopyHeader.size() +
      LoadBigEndian<uint32_t>(&buffer_[kBinaryCopyHeader.size() - sizeof(uint32_t)]);
  RETURN_IF_ERROR(RequireBytes(size_bytes));
  row_offset_ = size_bytes;
  return MakeOkStatus();
}

Status BinaryCopyReader::ReadFields() {
  // The buffer moves until it holds the whole row.
  size_t size_bytes = 0;
  for (size_t i = 0; i < fields_.size(); ++i) {
    RETURN_IF_ERROR(RequireBytes(size_bytes + sizeof(int32_t)));
    const auto length = LoadBigEndian<int32_t>(&buffer_[row_offset_ + size_bytes]);
    if (length < -1)
      return MakeError(StatusCode::kBadCopyFileFormat, "invalid field size {}", length);
    size_bytes += sizeof(length) + std::max(length, 0);
  }
  RETURN_IF_ERROR(RequireBytes(size_bytes));
  ByteReader reader(std::string_view(buffer_).substr(row_offset_, size_bytes));
  for (CopyField& field : fields_) {
    const auto length = reader.ReadBigEndian<int32_t>();
    field = {reader.ReadBytes(std::max(length, 0)), length < 0};
  }
  row_offset_ += size_bytes;
  return MakeOkStatus();
}

Result<bool> BinaryCopyReader::ReadRow() {
  if (!std::exchange(has_read_header_, true)) RETURN_IF_ERROR(ReadHeader());
  ASSIGN_OR_RETURN(const bool has_row, FillBuffer(1));
  if (!has_row) return false;  // pgx sends no trailer.
  RETURN_IF_ERROR(RequireBytes(sizeof(int16_t)));
  const auto field_count = LoadBigEndian<int16_t>(&buffer_[row_offset_]);
  row_offset_ += sizeof(field_count);
  if (field_count == -1) {
    ASSIGN_OR_RETURN(const bool has_more_bytes, FillBuffer(1));
    if (!has_more_bytes) return false;
    return Status(StatusCode::kBadCopyFileFormat, "data follows the end-of-copy marker");
  }
  if (field_count != std::ssize(fields_))
    return MakeError(StatusCode::kBadCopyFileFormat, "row field count is {}, expected {}",
                     field_count, fields_.size());
  RETURN_IF_ERROR(ReadFields());
  return true;
}

}  // namespace tallydb::sql
