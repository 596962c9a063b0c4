cmake_minimum_required(VERSION 3.25)
project(tallydb VERSION 0.5.0 LANGUAGES C CXX)

option(TALLYDB_BUILD_TESTS "Build the tests and the test tools" OFF)
set(TALLYDB_SANITIZER "" CACHE STRING "Empty, address (with undefined) or thread")

include(cmake/compiler.cmake)
include(cmake/release.cmake)
include(cmake/dependencies.cmake)
include(cmake/components.cmake)

# A component depends only on components that precede it in this list.
foreach(component base engine log replication commit backup transaction client sql pgwire server proxy bench cli)
  if(EXISTS ${PROJECT_SOURCE_DIR}/src/${component}/CMakeLists.txt)
    add_subdirectory(src/${component})
  endif()
endforeach()

add_subdirectory(packaging)

if(TALLYDB_BUILD_TESTS)
  add_subdirectory(tools/benchmark/microbenchmarks)
  file(GLOB test_projects CONFIGURE_DEPENDS tests/*/CMakeLists.txt)
  foreach(test_project ${test_projects})
    cmake_path(GET test_project PARENT_PATH test_directory)
    add_subdirectory(${test_directory})
  endforeach()
endif()
