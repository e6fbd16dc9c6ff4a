find_package(Python3 REQUIRED COMPONENTS Interpreter)

# libfabric's programs cannot load a provider that was built with a sanitizer; "Slow" excludes them.
foreach(name IN ITEMS PathMtuTest PlaneFaultTest ReceiverKillTest ServeAddressTest SlowOutageTest
                      SlowUdpBottleneckTest SlowUdpCollapseTest SlowUdpStarvationTest
                      SlowLibfabricClientTest SlowEndedPeerTest SlowRejectedPortTest
                      SlowResettingFirewallTest SlowKnownIssueRejectedPortTest
                      SlowKnownIssueMissedResetTest DownInterfaceTest)
  add_test(NAME network.${name}
           COMMAND Python3::Interpreter -B -m unittest --verbose namespace_test.${name}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(
    network.${name}
    PROPERTIES ENVIRONMENT
               "SPRAY_BUILD_DIRECTORY=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/bench/udp"
               SKIP_REGULAR_EXPRESSION "skipped 'needs")
endforeach()

add_test(NAME example.single_write COMMAND single_write)
add_test(NAME example.ring_all_reduce COMMAND ring_all_reduce 16 100003 3)
add_test(NAME example.ring_all_reduce_with_empty_chunks COMMAND ring_all_reduce 5 3 20)
set_tests_properties(example.single_write example.ring_all_reduce
                     example.ring_all_reduce_with_empty_chunks PROPERTIES TIMEOUT 300)
