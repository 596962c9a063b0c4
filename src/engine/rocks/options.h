#pragma once

#include <rocksdb/options.h>

#include "engine/rocksdb_engine.h"

namespace tallydb::rocks {

// Everything except the environment and the creation flags.
rocksdb::Options MakeOptions(const RocksDbOptions& settings);

int GetCompactionThreadCount(const RocksDbOptions& settings);

}  // namespace tallydb::rocks
