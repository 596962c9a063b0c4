#pragma once

#include <rocksdb/file_system.h>
#include <rocksdb/options.h>

#include <memory>
#include <string>

#include "engine/engine.h"

namespace tallydb::rocks {

// `options` comes from MakeOptions. Tests pass a `base_file_system` that injects write errors.
Result<std::unique_ptr<Engine>> OpenEngine(
    const std::string& directory, EngineOpenMode mode, rocksdb::Options options,
    const std::shared_ptr<rocksdb::FileSystem>& base_file_system = rocksdb::FileSystem::Default(),
    uint64_t memory_size_bytes = 0);

}  // namespace tallydb::rocks
