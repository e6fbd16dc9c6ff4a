# `make demo` builds only this program. It leaves out the workers, the sockets and the argument
# parser, which are half of the time to build `spray`; see journal/build-time.md.
add_executable(spray-demo EXCLUDE_FROM_ALL main.cpp ../local_run.cpp)
target_link_libraries(spray-demo PRIVATE spray_engine spray_report)
set_target_properties(spray-demo PROPERTIES UNITY_BUILD ${SPRAY_UNITY_BUILD})
spray_optimize_for_build_time(spray-demo)
