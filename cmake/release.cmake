# The two stages of scripts/build_release.sh; see journal/decisions/release-build.md.
set(TALLYDB_PROFILE "" CACHE STRING "Empty, generate, or the path of a profile that Clang optimizes for")
set(TALLYDB_ROCKSDB_SOURCE_DIRECTORY "" CACHE PATH "With TALLYDB_PROFILE, the source of librocksdb-dev")
if(NOT TALLYDB_PROFILE)
  return()
endif()

if(TALLYDB_PROFILE STREQUAL "generate")
  set(profile_options -fprofile-generate -g0)
else()
  set(profile_options -fprofile-use=${TALLYDB_PROFILE} -flto=thin)
endif()
add_compile_options(${profile_options})
add_link_options(${profile_options} -fuse-ld=lld-19 LINKER:--as-needed)

# RocksDB gets the same options, including the hardening, and the features of Debian's library.
get_directory_property(rocksdb_options COMPILE_OPTIONS)
list(FILTER rocksdb_options EXCLUDE REGEX "^-W")
list(JOIN rocksdb_options " " rocksdb_options)
string(COMPARE EQUAL ${CMAKE_SYSTEM_PROCESSOR} x86_64 has_sse42)
set(rocksdb_directory ${PROJECT_BINARY_DIR}/rocksdb)
set(ROCKSDB_STATIC_LIBRARY ${rocksdb_directory}/librocksdb.a)
include(ExternalProject)
ExternalProject_Add(rocksdb
  SOURCE_DIR ${TALLYDB_ROCKSDB_SOURCE_DIRECTORY}
  BINARY_DIR ${rocksdb_directory}
  CMAKE_ARGS --log-level=WARNING -DCMAKE_BUILD_TYPE=None -DUSE_RTTI=ON -DPORTABLE=ON -DFORCE_SSE42=${has_sse42}
             -DCMAKE_C_COMPILER=${CMAKE_C_COMPILER} -DCMAKE_CXX_COMPILER=${CMAKE_CXX_COMPILER}
             "-DCMAKE_CXX_FLAGS=${rocksdb_options} -w -DNDEBUG -D_FORTIFY_SOURCE=2"
             -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=lld-19 -DFAIL_ON_WARNINGS=OFF -DROCKSDB_BUILD_SHARED=OFF
             -DWITH_BZ2=ON -DWITH_LZ4=ON -DWITH_SNAPPY=ON -DWITH_ZLIB=ON -DWITH_ZSTD=ON
             -DWITH_GFLAGS=OFF -DWITH_LIBURING=OFF -DWITH_TESTS=OFF
  BUILD_COMMAND ${CMAKE_COMMAND} --build . --target rocksdb
  BUILD_BYPRODUCTS ${ROCKSDB_STATIC_LIBRARY}
  INSTALL_COMMAND "")
