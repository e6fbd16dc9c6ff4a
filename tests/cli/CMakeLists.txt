find_package(Python3 REQUIRED COMPONENTS Interpreter)

# CTest runs this script on start-up; it adds one test for each test method.
set(discovery_script ${CMAKE_CURRENT_BINARY_DIR}/discover_tests.cmake)
string(
  CONFIGURE
    [[
set(directory "@CMAKE_CURRENT_SOURCE_DIR@")
set(python "@CMAKE_COMMAND@" -E env "SPRAY_PROGRAM=$<TARGET_FILE:spray>" "@Python3_EXECUTABLE@" -B)
execute_process(COMMAND ${python} list_tests.py WORKING_DIRECTORY "${directory}"
                OUTPUT_VARIABLE test_ids COMMAND_ERROR_IS_FATAL ANY)
foreach(test_id ${test_ids})
  add_test(cli.${test_id} ${python} -m unittest ${test_id})
  set_tests_properties(cli.${test_id} PROPERTIES WORKING_DIRECTORY "${directory}" PROCESSORS 2
                       SKIP_REGULAR_EXPRESSION "OK \\(skipped=1\\)")
  # The longest start first, also in a build directory that has no earlier timings.
  if(test_id MATCHES "^(cluster|durability|forecast|resume|serve)_")
    set_tests_properties(cli.${test_id} PROPERTIES COST 100)
  endif()
endforeach()
]]
    script_text
  @ONLY)
file(GENERATE OUTPUT ${discovery_script} CONTENT "${script_text}")
set_property(DIRECTORY PROPERTY TEST_INCLUDE_FILES ${discovery_script})
