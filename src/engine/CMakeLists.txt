find_library(ROCKSDB_LIBRARY rocksdb REQUIRED)
tallydb_add_component(engine DEPENDS tallydb_base ${ROCKSDB_LIBRARY}
                      TEST_DEPENDS tallydb_base_testing)
