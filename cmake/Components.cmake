# Adds every subdirectory of `parent` that has a CMakeLists.txt.
function(spray_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    get_filename_component(directory ${list_file} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Builds the current directory as the static library spray_<name>. The remaining arguments are
# its public dependencies.
function(spray_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(spray_${name} STATIC ${sources})
  target_include_directories(spray_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(spray_${name} PUBLIC ${ARGN})
  set_target_properties(spray_${name} PROPERTIES UNITY_BUILD ${SPRAY_UNITY_BUILD})
endfunction()

# Adds the sources of the named subdirectories to `target`. Each is one file of a unity build.
function(spray_add_source_directories target)
  foreach(directory IN LISTS ARGN)
    file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cpp)
    target_sources(${target} PRIVATE ${sources})
    set_source_files_properties(${sources} PROPERTIES UNITY_GROUP ${directory})
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
endfunction()

# Reads the file at `path` into `variable`, and configures again when the file changes.
function(read_page_part variable path)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  file(READ ${path} contents)
  string(REGEX REPLACE "//# sourceMappingURL=[^\n]*" "" contents "${contents}")
  set(${variable} "${contents}" PARENT_SCOPE)
endfunction()

# Adds page/<name>.html to `target`, with page/<name>.js and the report's style and charts.
function(spray_add_page target name)
  set(report_page ${PROJECT_SOURCE_DIR}/src/report/page)
  read_page_part(CHART_LICENSE ${PROJECT_SOURCE_DIR}/third_party/chart.js/LICENSE.md)
  read_page_part(CHART_SCRIPT ${PROJECT_SOURCE_DIR}/third_party/chart.js/chart.umd.min.js)
  read_page_part(PAGE_STYLE ${report_page}/style.css)
  read_page_part(FORMAT_SCRIPT ${report_page}/format.js)
  read_page_part(CHARTS_SCRIPT ${report_page}/charts.js)
  read_page_part(PAGE_SCRIPT ${CMAKE_CURRENT_SOURCE_DIR}/page/${name}.js)
  read_page_part(page_template ${CMAKE_CURRENT_SOURCE_DIR}/page/${name}.html)
  string(CONFIGURE "${page_template}" PAGE @ONLY)
  configure_file(page/page_template.cpp.in page_template.cpp @ONLY)
  target_sources(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/page_template.cpp)
endfunction()

# For a target that no packet passes through. -O1 compiles as quickly as -O0, in a third of the
# time that -O3 takes; journal/build-time.md has the measurements.
function(spray_optimize_for_build_time target)
  target_compile_options(${target} PRIVATE $<$<CONFIG:Release>:-O1 -fno-lto>)
endfunction()

# Builds the current directory as the GoogleTest program <name>_test. The remaining arguments are
# its dependencies.
function(spray_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name}_test PRIVATE SPRAY_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST)
endfunction()

# The same for a program that starts no thread, in which ThreadSanitizer can find nothing.
function(spray_add_sequential_test name)
  if(NOT SPRAY_SANITIZERS STREQUAL "thread")
    spray_add_test(${name} ${ARGN})
  endif()
endfunction()

# For a target that every packet passes through. See scripts/train-profile.
function(spray_optimize_with_profile target)
  # A profile is named after its object file, relative to the build directory.
  set(prefix_option -fprofile-prefix-path=${PROJECT_BINARY_DIR})
  if(SPRAY_PROFILE_OUTPUT)
    target_compile_options(${target} PRIVATE -fprofile-generate=${SPRAY_PROFILE_OUTPUT}
                                             ${prefix_option})
    target_link_options(${target} INTERFACE -fprofile-generate)
  elseif(SPRAY_PROFILE_INPUT)
    # Partial training keeps code that did not run, such as other instruction sets, optimized for
    # speed. A function that has changed since the training is compiled without a profile.
    target_compile_options(
      ${target} PRIVATE -fprofile-use=${SPRAY_PROFILE_INPUT} ${prefix_option}
                        -fprofile-partial-training -Wno-missing-profile -Wno-coverage-mismatch)
  endif()
endfunction()

# Adds a test <prefix>.<id> for each test method in the current directory's *_test.py files. CTest
# lists them on start-up.
function(spray_add_python_tests prefix)
  find_package(Python3 REQUIRED COMPONENTS Interpreter)
  set(discovery_script ${CMAKE_CURRENT_BINARY_DIR}/discover_tests.cmake)
  string(
    CONFIGURE
      [[
set(directory "@CMAKE_CURRENT_SOURCE_DIR@")
set(python "@CMAKE_COMMAND@" -E env "SPRAY_PROGRAM=$<TARGET_FILE:spray>"
           "PYTHONPATH=@PROJECT_SOURCE_DIR@/tests/support:@PROJECT_SOURCE_DIR@/tests/scenarios/runs"
           "@Python3_EXECUTABLE@" -B)
execute_process(COMMAND ${python} -m list_tests WORKING_DIRECTORY "${directory}"
                OUTPUT_VARIABLE test_ids COMMAND_ERROR_IS_FATAL ANY)
foreach(test_id ${test_ids})
  add_test(@prefix@.${test_id} ${python} -m unittest ${test_id})
  set_tests_properties(@prefix@.${test_id} PROPERTIES WORKING_DIRECTORY "${directory}" PROCESSORS 2
                       SKIP_REGULAR_EXPRESSION "OK \\(skipped=1\\)")
  # The longest start first, also in a build directory that has no earlier timings.
  if(test_id MATCHES "^(cluster|durability|forecast|resume|serve)_")
    set_tests_properties(@prefix@.${test_id} PROPERTIES COST 100)
  endif()
endforeach()
]]
      script_text
    @ONLY)
  file(GENERATE OUTPUT ${discovery_script} CONTENT "${script_text}")
  set_property(DIRECTORY PROPERTY TEST_INCLUDE_FILES ${discovery_script})
endfunction()
