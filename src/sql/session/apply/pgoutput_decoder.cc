#include "sql/session/apply/pgoutput_decoder.h"

namespace tallydb::sql {
namespace {

constexpr uint8_t kRestartIdentityFlag = 2;
constexpr char kDiscardedMarker = '!';  // The protocol does not use it.

char ReadMarker(ByteReader& reader) { return static_cast<char>(reader.ReadBigEndian<uint8_t>()); }

void DecodeTuple(ByteReader& reader, std::vector<SourceField>& row) {
  row.resize(reader.ReadBigEndian<uint16_t>());
  for (SourceField& field : row) {
    const char marker = ReadMarker(reader);
    field = {.is_null = marker == 'n', .is_omitted = marker == 'u', .is_unchanged = marker == 'u'};
    if (field.is_null || field.is_omitted) continue;
    if (marker != 't') reader.MarkFailed();
    field.text = reader.ReadBytes(reader.ReadBigEndian<uint32_t>());
  }
}

void DecodeRowChange(ByteReader& reader, ChangeType type, StreamMessage& message) {
  message.kind = StreamMessage::Kind::kRowChange;
  message.relation_oid = reader.ReadBigEndian<Oid>();
  SourceChange& change = message.change;
  change.type = type;
  change.old_row.clear();
  change.new_row.clear();
  if (type == ChangeType::kDelete ||
      (type == ChangeType::kUpdate && !reader.GetRemaining().starts_with('N'))) {
    if (const char marker = ReadMarker(reader); marker != 'K' && marker != 'O') reader.MarkFailed();
    DecodeTuple(reader, change.old_row);
  }
  if (type == ChangeType::kDelete) return;
  if (ReadMarker(reader) != 'N') reader.MarkFailed();
  DecodeTuple(reader, change.new_row);
}

void DecodeRelation(ByteReader& reader, StreamMessage& message) {
  message.kind = StreamMessage::Kind::kRelation;
  message.relation_oid = reader.ReadBigEndian<Oid>();
  message.schema_name = reader.ReadNulTerminated();
  message.table_name = reader.ReadNulTerminated();
  message.replica_identity = ReadMarker(reader);
  message.columns.resize(reader.ReadBigEndian<uint16_t>());
  for (SourceColumn& column : message.columns) {
    column.is_identity = (ReadMarker(reader) & 1) != 0;
    column.name = reader.ReadNulTerminated();
    reader.ReadBytes(sizeof(Oid) + sizeof(int32_t));  // The local column determines the type.
  }
}

void DecodePgoutputMessage(ByteReader& reader, StreamMessage& message) {
  switch (const char marker = ReadMarker(reader)) {
    case 'B':
    case 'C':
      message.kind = marker == 'B' ? StreamMessage::Kind::kBegin : StreamMessage::Kind::kCommit;
      if (marker == 'C') ReadMarker(reader);  // Unused flags.
      message.commit_lsn = reader.ReadBigEndian<Lsn>();
      if (marker == 'C') message.end_lsn = reader.ReadBigEndian<Lsn>();
      message.commit_timestamp = reader.ReadBigEndian<int64_t>();
      if (marker == 'B') reader.ReadBigEndian<uint32_t>();  // The transaction id.
      return;
    case 'R':
      return DecodeRelation(reader, message);
    case 'I':
      return DecodeRowChange(reader, ChangeType::kInsert, message);
    case 'U':
      return DecodeRowChange(reader, ChangeType::kUpdate, message);
    case 'D':
      return DecodeRowChange(reader, ChangeType::kDelete, message);
    case 'T': {
      message.kind = StreamMessage::Kind::kTruncate;
      const auto table_count = reader.ReadBigEndian<uint32_t>();
      message.restarts_identity = (ReadMarker(reader) & kRestartIdentityFlag) != 0;
      message.truncated_oids.clear();
      while (message.truncated_oids.size() < table_count && !reader.HasFailed())
        message.truncated_oids.push_back(reader.ReadBigEndian<Oid>());
      return;
    }
    case 'O':  // Origin
    case 'Y':  // Type
      message.kind = StreamMessage::Kind::kOther;
      reader.ReadBytes(reader.GetRemaining().size());
      return;
    default:
      reader.MarkFailed();
  }
}

}  // namespace

std::string MakeDiscardedMessage(size_t size_bytes) {
  std::string bytes(1, kDiscardedMarker);
  AppendVarint(bytes, size_bytes);
  return bytes;
}

Status DecodeStreamMessage(std::string_view bytes, StreamMessage& message) {
  ByteReader reader(bytes);
  const char marker = ReadMarker(reader);
  if (marker == 'k') {
    message.kind = StreamMessage::Kind::kKeepalive;
    message.end_lsn = reader.ReadBigEndian<Lsn>();
    reader.ReadBytes(sizeof(int64_t) + 1);  // The time, and the request for feedback.
  } else if (marker == kDiscardedMarker) {
    message.kind = StreamMessage::Kind::kDiscarded;
    message.discarded_size_bytes = reader.ReadVarint();
  } else {
    if (marker != 'w') reader.MarkFailed();
    reader.ReadBytes(2 * sizeof(Lsn) + sizeof(int64_t));
    DecodePgoutputMessage(reader, message);
  }
  if (!reader.HasFailed() && reader.IsAtEnd()) return {};
  return MakeError(StatusCode::kProtocolViolation,
                   "the source has sent a malformed message of {} bytes", bytes.size());
}

}  // namespace tallydb::sql
