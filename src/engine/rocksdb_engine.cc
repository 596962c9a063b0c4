#include "engine/rocksdb_engine.h"

#include <rocksdb/env.h>

#include "engine/rocks/engine.h"
#include "engine/rocks/file_checksums.h"
#include "engine/rocks/guarded_file_system.h"
#include "engine/rocks/options.h"

namespace tallydb {
namespace {

class RocksDbEngineFactory final : public EngineFactory {
 public:
  explicit RocksDbEngineFactory(const RocksDbOptions& options) : options_(options) {}

  Result<std::unique_ptr<Engine>> OpenEngine(const std::string& directory,
                                             EngineOpenMode mode) override {
    return rocks::OpenEngine(directory, mode, rocks::MakeOptions(options_),
                             rocks::CreateBaseFileSystem(), options_.machine_memory_bytes);
  }

  Status VerifyInternalChecksums(const std::string& path) override {
    return rocks::VerifyTableBlocks(path);
  }

 private:
  const RocksDbOptions options_;
};

}  // namespace

std::unique_ptr<EngineFactory> CreateRocksDbEngineFactory(const RocksDbOptions& options) {
  // RocksDB would start these when the first engine opens, and not survive a task limit then.
  rocksdb::Env::Default()->IncBackgroundThreadsIfNeeded(1, rocksdb::Env::HIGH);
  rocksdb::Env::Default()->IncBackgroundThreadsIfNeeded(rocks::GetCompactionThreadCount(options),
                                                        rocksdb::Env::LOW);
  return std::make_unique<RocksDbEngineFactory>(options);
}

}  // namespace tallydb
