find_package(Python3 REQUIRED COMPONENTS Interpreter)
find_package(PkgConfig REQUIRED)
pkg_check_modules(OPEN_MPI QUIET IMPORTED_TARGET ompi-c)
if(NOT OPEN_MPI_FOUND OR NOT TARGET spray-fi)
  message(STATUS "Open MPI or libfabric is not installed, so the MPI tests are not built")
  return()
endif()

foreach(source IN ITEMS mpi_check.cpp mpi_failed_peer.cpp mpi_lost_send.cpp
                        ${PROJECT_SOURCE_DIR}/bench/mpi/mpi_benchmark.cpp)
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_compile_definitions(${name} PRIVATE OMPI_SKIP_MPICXX)
  target_link_libraries(${name} PRIVATE spray_base PkgConfig::OPEN_MPI)
  add_dependencies(${name} spray-fi)
endforeach()

add_library(pmi_rendezvous MODULE ${PROJECT_SOURCE_DIR}/bench/mpi/pmi_rendezvous.cpp)
target_link_libraries(pmi_rendezvous PRIVATE spray_socket)

# Open MPI cannot load a provider that was built with a sanitizer; "Slow" excludes it.
foreach(name IN ITEMS SlowCollectiveTest SlowFailedPeerTest SlowOutageTest SlowFinalizeTest
                      SlowLostSendTest)
  add_test(NAME mpi.${name}
           COMMAND Python3::Interpreter -B -m unittest --verbose mpi_test.${name}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set(python_path ${PROJECT_SOURCE_DIR}/bench/mpi:${PROJECT_SOURCE_DIR}/bench/udp)
  set_tests_properties(
    mpi.${name}
    PROPERTIES ENVIRONMENT "SPRAY_BUILD_DIRECTORY=${PROJECT_BINARY_DIR};PYTHONPATH=${python_path}"
               PROCESSORS 2
               SKIP_REGULAR_EXPRESSION "skipped 'needs")
endforeach()

foreach(check IN ITEMS mpi_udp mpi_serve)
  add_test(NAME checker.${check}.Slow
           COMMAND Python3::Interpreter -B ${PROJECT_SOURCE_DIR}/tests/checker/check_promises.py
                   --binary-directory $<TARGET_FILE_DIR:spray> ${check})
  set_tests_properties(checker.${check}.Slow PROPERTIES PROCESSORS 2 SKIP_RETURN_CODE 77)
endforeach()
