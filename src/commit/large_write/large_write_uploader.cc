#include "commit/large_write/large_write_uploader.h"

namespace tallydb {

Result<LargeWriteId> LargeWriteUploader::BeginWrite(Epoch epoch,
                                                    std::string_view schema_mutations) {
  if (epoch == Epoch{} || context_.publisher.GetPrimaryEpoch() != epoch) {
    return MakeNotPrimaryError(epoch);
  }
  const std::lock_guard lock(mutex_);
  uploads_.erase(uploads_.begin(), uploads_.lower_bound({epoch, LogIndex{}}));
  return uploads_
      .emplace(LargeWriteId{epoch, ++last_number_},
               Upload{.schema_mutations = std::string(schema_mutations)})
      .first->first;
}

void LargeWriteUploader::AppendChunk(LargeWriteId id, std::string_view mutation_list,
                                     StatusCallback callback) {
  const Result<LogIndex> index = SequenceChunk(id, mutation_list);
  if (!index.IsOk()) return callback(index.GetStatus());
  context_.publisher.NotifyWhenWritable(id.epoch, *index, std::move(callback));
}

Result<LogIndex> LargeWriteUploader::SequenceChunk(LargeWriteId id,
                                                   std::string_view mutation_list) {
  ASSIGN_OR_RETURN(Upload upload, TakeUpload(id));
  ASSIGN_OR_RETURN(
      const LogIndex index,
      context_.sequencer.SequenceRecord(id.epoch, {.type = GroupRecordType::kLargeWriteChunk,
                                                   .mutation_list = mutation_list,
                                                   .large_write_id = id,
                                                   .chunk_number = upload.chunk_count++,
                                                   .schema_mutations = upload.schema_mutations}));
  const std::lock_guard lock(mutex_);
  uploads_.emplace(id, upload);
  return index;
}

Result<LogIndex> LargeWriteUploader::SealWrite(LargeWriteId id) {
  ASSIGN_OR_RETURN(const Upload upload, TakeUpload(id));
  return context_.sequencer.SequenceRecord(id.epoch, {.type = GroupRecordType::kLargeWriteSeal,
                                                      .large_write_id = id,
                                                      .chunk_number = upload.chunk_count});
}

void LargeWriteUploader::AbortWrite(LargeWriteId id) {
  std::ignore = TakeUpload(id);
  // If this fails, the next epoch discards the chunks.
  std::ignore = context_.sequencer.SequenceRecord(
      id.epoch, {.type = GroupRecordType::kLargeWriteAbort, .large_write_id = id});
}

Result<LargeWriteUploader::Upload> LargeWriteUploader::TakeUpload(LargeWriteId id) {
  const std::lock_guard lock(mutex_);
  const auto node = uploads_.extract(id);
  if (!node.empty()) return node.mapped();
  return MakeError(StatusCode::kConnectionFailure, "large write ({}, {}) is not open", id.epoch,
                   id.index);
}

}  // namespace tallydb
