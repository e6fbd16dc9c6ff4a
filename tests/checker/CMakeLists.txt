find_package(Python3 REQUIRED COMPONENTS Interpreter)
find_package(Threads REQUIRED)

add_executable(recording_client recording_client.cpp)
target_link_libraries(recording_client PRIVATE spray::spray Threads::Threads)

add_executable(nccl_client nccl_client.cpp)
target_include_directories(nccl_client PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(nccl_client PRIVATE Threads::Threads ${CMAKE_DL_LIBS})
add_dependencies(nccl_client nccl-net-spray)

if(TARGET spray-fi)
  add_executable(fabric_client fabric_client.cpp ../system/provider/fabric_node.cpp)
  target_include_directories(fabric_client PRIVATE ..)
  target_link_libraries(fabric_client PRIVATE spray_backend GTest::gtest ${SPRAY_FABRIC_LIBRARY})
  target_compile_definitions(fabric_client
                             PRIVATE SPRAY_PROVIDER_DIRECTORY="$<TARGET_FILE_DIR:spray-fi>")
  add_dependencies(fabric_client spray-fi)
  set(provider_checks libfabric_udp.Slow libfabric_serve.Slow libfabric_machine_records.Slow)
endif()

foreach(name IN ITEMS doctored_records udp_network_faults udp_process_faults serve_fabric_faults
                      serve_host_faults serve_process_faults batch_process_faults machine_records
                      udp_late_packets udp_burst_network_faults.Slow nccl_ended_ranks.Slow
                      batch_relay_faults.Slow takeover_short.Slow takeover_voting_short.Slow
                      takeover_planted_defect.Slow ${provider_checks})
  get_filename_component(check ${name} NAME_WE)
  add_test(NAME checker.${name}
           COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/check_promises.py
                   --binary-directory $<TARGET_FILE_DIR:spray> ${check})
  set_tests_properties(checker.${name} PROPERTIES COST 200 PROCESSORS 2 SKIP_RETURN_CODE 77)
endforeach()

add_test(NAME checker.completion
         COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/check_completion.py
                 --program $<TARGET_FILE:spray> --seeds 100)
set_tests_properties(checker.completion PROPERTIES PROCESSORS 2)

add_test(NAME checker.writes
         COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/check_writes.py
                 --program $<TARGET_FILE:spray> --seeds 24)
set_tests_properties(checker.writes PROPERTIES PROCESSORS 2)

add_test(NAME checker.forecast.Slow
         COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/check_forecast.py
                 --program $<TARGET_FILE:spray> --seeds 1)
set_tests_properties(checker.forecast.Slow PROPERTIES PROCESSORS 2)

add_test(NAME checker.failover_judge
         COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/check_failover_judge.py
                 --program $<TARGET_FILE:spray>)

add_test(NAME checker.SlowPaceTest
         COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/pace_test.py
                 $<TARGET_FILE:spray>)

add_test(NAME checker.test_bed COMMAND Python3::Interpreter -B -m unittest test_bed_test
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
