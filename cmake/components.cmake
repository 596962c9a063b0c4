# tallydb_add_component(NAME [DEPENDS library...] [TEST_DEPENDS library...] [SOURCES file...]
#                       [LAYERS directory...])
#
# Defines, from the files below the current directory:
#   tallydb_NAME          every .cc file except main.cc and the files below
#   tallydb_NAME_LAYER    with LAYERS, the part of tallydb_NAME in each directory, from the lowest up
#   tallydb_NAME_testing  testing/*.cc: test doubles that other components can link
#   NAME_test             every *_test.cc file, as one GoogleTest executable
function(tallydb_add_component name)
  cmake_parse_arguments(ARGUMENT "" "" "DEPENDS;TEST_DEPENDS;SOURCES;LAYERS" ${ARGN})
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

  set(dependencies ${ARGUMENT_DEPENDS})
  foreach(layer ${ARGUMENT_LAYERS})
    set(layer_sources ${library_sources})
    list(FILTER layer_sources INCLUDE REGEX "^${layer}/")
    list(FILTER library_sources EXCLUDE REGEX "^${layer}/")
    tallydb_add_layer(${name}/${layer} "${layer_sources}" "${dependencies}")
    set(dependencies tallydb_${name}_${layer})
  endforeach()
  if(ARGUMENT_LAYERS AND library_sources)
    message(FATAL_ERROR "The LAYERS of src/${name} do not contain ${library_sources}")
  endif()
  tallydb_add_layer(${name} "${library_sources}" "${dependencies}")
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

# Defines the library of src/`directory`, as the layer above all that have been defined so far.
function(tallydb_add_layer directory sources dependencies)
  string(MAKE_C_IDENTIFIER tallydb_${directory} target)
  tallydb_add_library(${target} "${sources}" "${dependencies}")
  set(archive "")
  if(sources)
    set(archive $<TARGET_FILE:${target}>)
  endif()
  set_property(GLOBAL APPEND PROPERTY TALLYDB_LAYERS ${directory}=${archive})
endfunction()

# Makes the build of `executable`, which links every layer, fail if one of them uses a higher one.
function(tallydb_check_layers executable)
  if(TALLYDB_PROFILE) # nm cannot read the objects of ThinLTO.
    return()
  endif()
  get_property(layers GLOBAL PROPERTY TALLYDB_LAYERS)
  add_custom_command(TARGET ${executable} PRE_LINK VERBATIM
                     COMMAND ${PROJECT_SOURCE_DIR}/scripts/check_layers.sh ${PROJECT_SOURCE_DIR}/src ${layers})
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
