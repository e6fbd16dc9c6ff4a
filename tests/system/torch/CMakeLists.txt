if(NOT TARGET spray_torch)
  return()
endif()
find_package(Python3 REQUIRED COMPONENTS Interpreter)

set(python_path ${PROJECT_SOURCE_DIR}/tests/system/mpi)
foreach(directory IN ITEMS mpi torch udp)
  string(APPEND python_path :${PROJECT_SOURCE_DIR}/bench/${directory})
endforeach()
foreach(name IN ITEMS SlowInterfaceTest SlowMatchingTest SlowExitTest SlowTrainingTest SlowFailedRankTest
                      SlowKilledGroupsTest SlowIpv6Test SlowKnownIssueRaisedTimeoutTest)
  add_test(NAME torch.${name}
           COMMAND Python3::Interpreter -B -m unittest --verbose torch_test.${name}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set(variables SPRAY_BUILD_DIRECTORY=${PROJECT_BINARY_DIR} SPRAY_TORCH_PYTHON=${SPRAY_TORCH_PYTHON}
                PYTHONPATH=${python_path})
  set_tests_properties(torch.${name} PROPERTIES ENVIRONMENT "${variables}" PROCESSORS 4
                                                SKIP_REGULAR_EXPRESSION "skipped 'needs")
endforeach()

add_test(NAME checker.torch_ended_ranks.Slow
         COMMAND Python3::Interpreter -B ${PROJECT_SOURCE_DIR}/tests/checker/check_promises.py
                 --binary-directory $<TARGET_FILE_DIR:spray> torch_ended_ranks)
set_tests_properties(
  checker.torch_ended_ranks.Slow PROPERTIES ENVIRONMENT SPRAY_TORCH_PYTHON=${SPRAY_TORCH_PYTHON}
                                            PROCESSORS 4 SKIP_RETURN_CODE 77)
