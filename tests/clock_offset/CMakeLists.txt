add_library(clock_offset MODULE clock_offset.cc)
set_target_properties(clock_offset PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
