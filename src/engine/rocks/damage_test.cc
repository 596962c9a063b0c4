// Damaged staged files, table files and checkpoints.

#include <gmock/gmock.h>

#include "base/testing/status_assertions.h"
#include "base/testing/temporary_directory.h"
#include "engine/checkpoint.h"
#include "engine/rocks/file_checksums.h"
#include "engine/rocksdb_engine.h"
#include "engine/testing/engine_test_support.h"

namespace tallydb {
namespace {

enum class FileDamage : uint8_t { kFirstByte, kMiddleByte, kLastByte, kTruncation, kRemoval };

class EngineDamageTest : public testing::TestWithParam<FileDamage> {
 protected:
  static constexpr StagingId kId{Epoch{1}, LogIndex{1}};

  void StageRows(size_t row_count, size_t value_size_bytes) {
    const auto writer = GetValueOrAbort(engine_->CreateStagingWriter(kId));
    uint64_t random_word = 0;
    for (size_t number = 0; number < row_count; ++number) {
      std::string value;
      while (value.size() < value_size_bytes) {
        AppendBigEndian(value, random_word = ComputeChecksum("", random_word));
      }
      const std::string key = MakeKey(kFirstUserKeyspace, fmt::format("{:06}", number));
      ASSERT_OK(writer->AppendMutations(MutationBuffer().Put(key, value).GetMutationList()));
    }
    ASSERT_OK(writer->Finish());
  }

  // Replaces the file, so that its other hard links stay intact.
  void DamageFile(const std::string& path, FileDamage damage = GetParam()) {
    std::string content = GetValueOrAbort(ReadWholeFile(file_system_, path));
    ASSERT_OK(file_system_.Remove(path));
    if (damage == FileDamage::kRemoval) return;
    if (damage == FileDamage::kTruncation) {
      content.resize(content.size() / 2);
    } else {
      content[(content.size() - 1) * ToInteger(damage) / 2] ^= 0x10;
    }
    ASSERT_OK(WriteSyncedFile(file_system_, path, content));
  }

  std::string CreateCheckpoint(std::string_view name) {
    std::string path = directory_.GetChildPath(name);
    EXPECT_EQ(GetValueOrAbort(engine_->CreateCheckpoint(path)), LogIndex{1});
    return path;
  }

  Status VerifyAtIndex(const std::string& path, uint64_t index) {
    return VerifyCheckpoint(file_system_, *factory_, path, LogIndex{index}).GetStatus();
  }

  FileSystem& file_system_ = GetPosixFileSystem();
  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetChildPath("engine");
  const std::unique_ptr<EngineFactory> factory_ = CreateRocksDbEngineFactory({});
  std::unique_ptr<Engine> engine_ =
      GetValueOrAbort(factory_->OpenEngine(path_, EngineOpenMode::kCreate));
};

TEST_P(EngineDamageTest, IngestionRefusesDamagedStagedFilesAndAcceptsNewOnes) {
  for (const char* name : {"staging/staged-1-1-0/rows-000001.sst", "staging/staged-1-1-0.files"}) {
    StageRows(100, 200);
    DamageFile(JoinPath(path_, name));
    EXPECT_EQ(engine_->Ingest(LogIndex{1}, kId, {}).GetCode(),
              StatusCode::kObjectNotInPrerequisiteState);
  }
  StageRows(100, 200);
  ASSERT_OK(engine_->Ingest(LogIndex{1}, kId, {}));
  EXPECT_EQ(GetValueOrAbort(ScanRows(*engine_->TakeSnapshot())).size(), 100);
  EXPECT_OK(engine_->VerifyChecksums());
  EXPECT_OK(engine_->GetDamage());
}

TEST_P(EngineDamageTest, VerificationFindsDamageInEachFileOfACheckpoint) {
  StageRows(100, 200);
  ASSERT_OK(engine_->Ingest(LogIndex{1}, kId, {}));
  const std::string intact_path = CreateCheckpoint("intact");
  ASSERT_OK(VerifyAtIndex(intact_path, 1));
  EXPECT_EQ(VerifyAtIndex(intact_path, 2).GetCode(), StatusCode::kDataCorrupted);
  for (const std::string& name : GetValueOrAbort(file_system_.ListDirectory(intact_path))) {
    const std::string path = CreateCheckpoint(name);
    DamageFile(JoinPath(path, name));
    // Without its record, a checkpoint is one of release 0.1.0.
    const bool is_valid = name == kFileSetRecordName && GetParam() == FileDamage::kRemoval;
    EXPECT_EQ(VerifyAtIndex(path, 1).IsOk(), is_valid) << name;
    if (name == kFileSetRecordName || name.starts_with("synced-")) continue;
    for (const std::string& other : GetValueOrAbort(file_system_.ListDirectory(path))) {
      if (other != kFileSetRecordName && !other.starts_with("synced-")) continue;
      ASSERT_OK(file_system_.Remove(JoinPath(path, other)));
    }
    EXPECT_FALSE(VerifyAtIndex(path, 1).IsOk()) << name << " without a record";
  }
}

INSTANTIATE_TEST_SUITE_P(AllKinds, EngineDamageTest,
                         testing::Values(FileDamage::kFirstByte, FileDamage::kMiddleByte,
                                         FileDamage::kLastByte, FileDamage::kTruncation,
                                         FileDamage::kRemoval));

TEST_F(EngineDamageTest, IngestionRefusesADamagedFirstBlockInASetThatItDoesNotReadEntirely) {
  StageRows(400, 100'000);
  const std::vector<FileSetMember> files = GetValueOrAbort(engine_->ListStagedFiles(kId));
  DamageFile(JoinPath(path_, files.back().name), FileDamage::kFirstByte);
  EXPECT_EQ(engine_->Ingest(LogIndex{1}, kId, {}).GetCode(),
            StatusCode::kObjectNotInPrerequisiteState);
}

TEST_F(EngineDamageTest, VerifiesOnlyTheBoundsOfAFileOfDeletions) {
  const auto writer = GetValueOrAbort(engine_->CreateStagingWriter(kId));
  MutationBuffer deletions;
  for (int number = 0; number < 50'000; ++number) {
    deletions.Delete(
        MakeKey(kFirstUserKeyspace, fmt::format("{:06}{}", number, ComputeChecksum("", number))));
  }
  ASSERT_OK(writer->AppendMutations(deletions.GetMutationList()));
  ASSERT_OK(writer->Finish());
  const std::string path =
      JoinPath(path_, GetValueOrAbort(engine_->ListStagedFiles(kId)).front().name);
  DamageFile(path, FileDamage::kMiddleByte);
  EXPECT_OK(rocks::VerifyTableBounds(*rocksdb::Env::Default(), path));
  DamageFile(path, FileDamage::kFirstByte);
  EXPECT_EQ(rocks::VerifyTableBounds(*rocksdb::Env::Default(), path).GetCode(),
            StatusCode::kDataCorrupted);
}

// The scrub confirms damage by the same error in two reads.
TEST_F(EngineDamageTest, ErrorOfADamagedManifestIsTheSameAfterAFlush) {
  std::string name = GetValueOrAbort(ReadWholeFile(file_system_, JoinPath(path_, "CURRENT")));
  name.pop_back();
  ASSERT_OK(GetValueOrAbort(file_system_.OpenFile(JoinPath(path_, name), OpenMode::kReadWrite))
                ->Write(10, "corrupted"));
  const Status error = engine_->VerifyMetadataFiles();
  ASSERT_EQ(error.GetCode(), StatusCode::kDataCorrupted);

  StageRows(1, 8);
  ASSERT_OK(engine_->Ingest(LogIndex{1}, kId, {}));
  ASSERT_OK(engine_->Sync());

  EXPECT_EQ(engine_->VerifyMetadataFiles().ToString(), error.ToString());
}

TEST_F(EngineDamageTest, RecordsTheDamageThatAReadFindsAndKeepsRunning) {
  StageRows(1000, 200);
  ASSERT_OK(engine_->Ingest(LogIndex{1}, kId, {}));
  const FileSetMember file =
      std::ranges::max(engine_->ListTableFiles(), {}, &FileSetMember::size_bytes);
  engine_.reset();
  DamageFile(JoinPath(path_, file.name), FileDamage::kMiddleByte);
  engine_ = GetValueOrAbort(factory_->OpenEngine(path_, EngineOpenMode::kReadWrite));
  ASSERT_OK(engine_->GetDamage());

  EXPECT_EQ(ScanRows(*engine_->TakeSnapshot()).GetStatus().GetCode(), StatusCode::kDataCorrupted);

  EXPECT_THAT(engine_->GetDamage().ToString(), testing::HasSubstr(file.name));
  EXPECT_OK(engine_->Write(LogIndex{2}, {}));
}

}  // namespace
}  // namespace tallydb
