#include "engine/null_engine.h"

namespace tallydb {
namespace {

class NullEngine final : public Engine {
 public:
  using Mutations = std::span<const Mutation>;

  Status Prepare(BranchId /*id*/, Mutations /*mutations*/) override { return MakeRefusal(); }
  Status SyncPrepared() override { return MakeOkStatus(); }
  Status Commit(BranchId /*id*/) override { return MakeRefusal(); }
  Status Rollback(BranchId /*id*/) override { return MakeRefusal(); }
  std::vector<BranchId> ListPrepared() const override { return {}; }
  Status Write(LogIndex /*index*/, Mutations /*mutations*/) override { return MakeRefusal(); }
  LogIndex GetHighestWrittenIndex() const override { return {}; }
  void MarkApplied(LogIndex /*index*/) override {}
  LogIndex GetDurableIndex() const override { return {}; }
  Status Sync() override { return MakeOkStatus(); }
  std::shared_ptr<const EngineSnapshot> TakeSnapshot() override { return nullptr; }

  Result<std::unique_ptr<StagingWriter>> CreateStagingWriter(StagingId /*id*/) override {
    return MakeRefusal();
  }
  Result<std::vector<StagingId>> ListStaged() override { return std::vector<StagingId>(); }
  Result<std::vector<FileSetMember>> ListStagedFiles(StagingId /*id*/) override {
    return MakeRefusal();
  }
  Status DiscardStaged(StagingId /*id*/) override { return MakeOkStatus(); }
  Status Ingest(LogIndex /*index*/, StagingId /*id*/, Mutations /*mutations*/) override {
    return MakeRefusal();
  }

  Status IngestBatch(LogIndex /*index*/, Mutations /*mutations*/) override { return MakeRefusal(); }

  Result<LogIndex> CreateCheckpoint(const std::string& /*directory*/) override {
    return MakeRefusal();
  }
  Status VerifyChecksums() override { return MakeOkStatus(); }
  Status VerifyMetadataFiles() override { return MakeOkStatus(); }
  std::vector<FileSetMember> ListTableFiles() override { return {}; }
  Status GetDamage() const override { return MakeOkStatus(); }
  std::vector<std::string> TakeSuspectFiles() override { return {}; }
  Status GetBackgroundError() const override { return MakeOkStatus(); }
  void SetSpaceLow(bool /*is_low*/) override {}
  bool IsOverloaded() const override { return false; }
  EngineStatistics GetStatistics() const override { return {}; }

 private:
  static Status MakeRefusal() {
    return MakeError(StatusCode::kCannotConnectNow, "the node waits for a seed");
  }
};

}  // namespace

std::unique_ptr<Engine> CreateNullEngine() { return std::make_unique<NullEngine>(); }

}  // namespace tallydb
