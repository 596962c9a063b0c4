# The static library avoids indirect calls and dynamic lookups of thread-local variables on every
# key comparison; see journal/decisions/engine-cpu.md.
find_library(ROCKSDB_STATIC_LIBRARY librocksdb.a REQUIRED)
tallydb_add_component(engine DEPENDS tallydb_base ${ROCKSDB_STATIC_LIBRARY} bz2 lz4 snappy z zstd
                      TEST_DEPENDS tallydb_base_testing)
