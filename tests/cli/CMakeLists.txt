find_package(Python3 REQUIRED COMPONENTS Interpreter)

file(GLOB test_files CONFIGURE_DEPENDS *_test.py)
foreach(test_file IN LISTS test_files)
  get_filename_component(name ${test_file} NAME_WE)
  add_test(NAME cli.${name} COMMAND Python3::Interpreter -B -m unittest --verbose ${name}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(cli.${name} PROPERTIES ENVIRONMENT SPRAY_PROGRAM=$<TARGET_FILE:spray>)
endforeach()
