# tallydb_add_component(NAME [DEPENDS library...] [TEST_DEPENDS library...] [SOURCES file...])
#
# Defines, from the files below the current directory:
#   tallydb_NAME          every .cc file except main.cc and the files below
#   tallydb_NAME_testing  testing/*.cc: test doubles that other components can link
#   NAME_test             every *_test.cc file, as one GoogleTest executable
function(tallydb_add_component name)
  cmake_parse_arguments(ARGUMENT "" "" "DEPENDS;TEST_DEPENDS;SOURCES" ${ARGN})
  file(GLOB_RECURSE all_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cc)
  set(library_sources ${ARGUMENT_SOURCES})
  foreach(source ${all_sources})
    if(source MATCHES "_test\\.cc$")
      list(APPEND test_sources ${source})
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
    tallydb_assign_unity_groups(${name}_test "${test_sources}")
    target_link_libraries(${name}_test PRIVATE tallydb_${name}_testing GTest::gmock_main)
    add_test(NAME ${name}_test COMMAND ${name}_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  endif()
endfunction()

# Defines a static library, or an interface library if `sources` is empty.
function(tallydb_add_library target sources dependencies)
  if(sources)
    add_library(${target} STATIC ${sources})
    tallydb_assign_unity_groups(${target} "${sources}")
    set(scope PUBLIC)
  else()
    add_library(${target} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(${target} ${scope} ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(${target} SYSTEM ${scope} ${PROJECT_BINARY_DIR}/src)
  target_link_libraries(${target} ${scope} ${dependencies})
endfunction()

# Batches the sources of each directory separately, so that a new file or a changed header does not
# recompile the files of unrelated directories.
function(tallydb_assign_unity_groups target sources)
  set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
  foreach(source ${sources})
    cmake_path(GET source PARENT_PATH directory)
    if(NOT IS_ABSOLUTE ${source})
      string(MAKE_C_IDENTIFIER "in_${directory}" group)
      list(LENGTH sources_${group} source_index)
      list(APPEND sources_${group} ${source})
      math(EXPR batch_index "${source_index} / ${CMAKE_UNITY_BUILD_BATCH_SIZE}")
      set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group}_${batch_index})
    endif()
  endforeach()
endfunction()
