set(generated ${CMAKE_CURRENT_BINARY_DIR}/execution_trace.pb)
# At configure time, so that the linter finds the header without a build.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS execution_trace.proto)
if(${CMAKE_CURRENT_SOURCE_DIR}/execution_trace.proto IS_NEWER_THAN ${generated}.cc)
  execute_process(
    COMMAND ${SPRAY_PROTOC} --cpp_out=${CMAKE_CURRENT_BINARY_DIR} execution_trace.proto
    WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR} COMMAND_ERROR_IS_FATAL ANY
  )
endif()

spray_add_library(chakra spray_scenario spray::json spray::protobuf-lite)
target_sources(spray_chakra PRIVATE ${generated}.cc)
target_include_directories(spray_chakra SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
set_source_files_properties(${generated}.cc PROPERTIES COMPILE_OPTIONS -w SKIP_UNITY_BUILD_INCLUSION ON)
spray_optimize_for_build_time(spray_chakra)
