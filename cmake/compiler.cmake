set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# Most of the compile time of a file goes to its headers, so files are compiled in batches. Names in
# anonymous namespaces must therefore be unique within a component. See journal/decisions/build-time.md.
option(CMAKE_UNITY_BUILD "Compile several source files as one unit" ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 12 CACHE STRING "Source files per unit")

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE_PROGRAM})
endif()
find_program(MOLD_PROGRAM mold)
if(MOLD_PROGRAM AND NOT TALLYDB_PROFILE)
  add_link_options(-fuse-ld=mold)
endif()

# GCC 12 reports false overlaps in std::string concatenation (GCC bug 105329) and false uninitialized
# reads in std::optional and absl::InlinedVector.
add_compile_options(-O2 -g1 -fno-omit-frame-pointer -Wall -Wextra -Wno-missing-field-initializers
                    -Wno-restrict -Wno-maybe-uninitialized -Werror=return-type -Werror=unused-result -Werror=switch)
if(CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
  add_compile_options(-Wno-unknown-warning-option)
endif()
# The output does not depend on the location of the checkout.
add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}=.)
# libpg_query exports its own xxHash symbols.
add_compile_definitions(XXH_INLINE_ALL TALLYDB_VERSION="${PROJECT_VERSION}")

if(TALLYDB_SANITIZER STREQUAL "address")
  add_compile_options(-O1 -fsanitize=address,undefined -fno-sanitize-recover=undefined)
  add_link_options(-fsanitize=address,undefined)
elseif(TALLYDB_SANITIZER STREQUAL "thread")
  add_compile_options(-O1 -fsanitize=thread -Wno-tsan)
  add_link_options(-fsanitize=thread)
elseif(TALLYDB_SANITIZER)
  message(FATAL_ERROR "TALLYDB_SANITIZER=${TALLYDB_SANITIZER}: expected address or thread")
else()
  # Debian's hardening flags (dpkg-buildflags with hardening=+all). Its GCC enables PIE by default.
  add_compile_options(-fstack-protector-strong -Wformat -Werror=format-security)
  add_compile_definitions(_FORTIFY_SOURCE=2)
  add_link_options(LINKER:-z,relro,-z,now)
endif()
