# tallydb_add_component(NAME [DEPENDS library...] [TEST_DEPENDS library...] [SOURCES file...])
#
# Defines, from the files below the current directory:
#   tallydb_NAME          every .cc file except main.cc and the files below
#   tallydb_NAME_testing  testing/*.cc: test doubles that other components can link
#   NAME_test             every *_test.cc file, as one GoogleTest executable
#   <file stem>           one executable for each *_benchmark.cc file
function(tallydb_add_component name)
  cmake_parse_arguments(ARGUMENT "" "" "DEPENDS;TEST_DEPENDS;SOURCES" ${ARGN})
  file(GLOB_RECURSE all_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cc)
  set(library_sources ${ARGUMENT_SOURCES})
  foreach(source ${all_sources})
    if(source MATCHES "_test\\.cc$")
      list(APPEND test_sources ${source})
    elseif(source MATCHES "_benchmark\\.cc$")
      list(APPEND benchmark_sources ${source})
    elseif(source MATCHES "(^|/)testing/")
      list(APPEND testing_sources ${source})
    elseif(NOT source STREQUAL "main.cc")
      list(APPEND library_sources ${source})
    endif()
  endforeach()

  tallydb_add_library(tallydb_${name} "${library_sources}" "${ARGUMENT_DEPENDS}")
  if(NOT TALLYDB_BUILD_TESTS)
    return()
  endif()
  tallydb_add_library(tallydb_${name}_testing "${testing_sources}"
                      "tallydb_${name};GTest::gmock;${ARGUMENT_TEST_DEPENDS}")
  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE tallydb_${name}_testing GTest::gmock_main)
    add_test(NAME ${name}_test COMMAND ${name}_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  endif()
  foreach(source ${benchmark_sources})
    cmake_path(GET source STEM benchmark_name)
    add_executable(${benchmark_name} ${source})
    target_link_libraries(${benchmark_name} PRIVATE tallydb_${name}_testing)
  endforeach()
endfunction()

# Defines a static library, or an interface library if `sources` is empty.
function(tallydb_add_library target sources dependencies)
  if(sources)
    add_library(${target} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(${target} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(${target} ${scope} ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(${target} SYSTEM ${scope} ${PROJECT_BINARY_DIR}/src)
  target_link_libraries(${target} ${scope} ${dependencies})
endfunction()
