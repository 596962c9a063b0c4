#include "engine/rocks/metadata.h"

#include <algorithm>
#include <memory>

#include "engine/keyspace.h"
#include "engine/rocks/conversions.h"

namespace tallydb::rocks {
namespace {

enum class MetadataType : uint8_t { kDroppedKeyspace = 1, kIngestedIndex = 2, kWrittenIndex = 3 };

std::string MakeMetadataKey(MetadataType type, uint32_t argument) {
  std::string key = MakeKey(kEngineMetadataKeyspace);
  AppendBigEndian(key, ToInteger(type));
  AppendBigEndian(key, argument);
  return key;
}

}  // namespace

std::string MakeWrittenIndexKey(uint32_t slot) {
  return MakeMetadataKey(MetadataType::kWrittenIndex, slot);
}

std::string MakeIngestedIndexKey() { return MakeMetadataKey(MetadataType::kIngestedIndex, 0); }

std::string MakeDroppedKeyspaceKey(KeyspaceId keyspace) {
  return MakeMetadataKey(MetadataType::kDroppedKeyspace, ToInteger(keyspace));
}

std::string EncodeIndex(LogIndex index) {
  std::string value;
  AppendBigEndian(value, ToInteger(index));
  return value;
}

Result<Metadata> ReadMetadata(rocksdb::DB& database) {
  const KeyRange range = MakeKeyspaceRange(kEngineMetadataKeyspace);
  const rocksdb::Slice upper_bound(range.end);
  rocksdb::ReadOptions options = MakeReadOptions(nullptr);
  options.iterate_upper_bound = &upper_bound;
  const std::unique_ptr<rocksdb::Iterator> iterator(database.NewIterator(options));
  Metadata metadata;
  for (iterator->Seek(range.begin); iterator->Valid(); iterator->Next()) {
    ByteReader key(iterator->key().ToStringView().substr(kKeyspacePrefixSizeBytes));
    const MetadataType type{key.ReadBigEndian<uint8_t>()};
    if (type == MetadataType::kDroppedKeyspace) {
      const KeyspaceId keyspace{key.ReadBigEndian<uint32_t>()};
      metadata.dropped_keyspaces.push_back(keyspace);
      if (iterator->value().empty()) metadata.unreclaimed_keyspaces.push_back(keyspace);
      continue;
    }
    const LogIndex index{ByteReader(iterator->value().ToStringView()).ReadBigEndian<uint64_t>()};
    metadata.highest_written_index = std::max(metadata.highest_written_index, index);
    if (type == MetadataType::kIngestedIndex) metadata.ingested_index = index;
  }
  RETURN_IF_ERROR(ConvertStatus(iterator->status()));
  return metadata;
}

}  // namespace tallydb::rocks
