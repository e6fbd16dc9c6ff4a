spray_add_library(analysis spray_fabric spray_workload)
spray_add_source_directories(spray_analysis metrics suspects verdicts)
if(SPRAY_PROFILE_OUTPUT)
  spray_optimize_for_build_time(spray_analysis)
endif()

# The inner loops of the suspects' search read only the caller's own vector, and ThreadSanitizer
# would make them 20 times as slow. All code that shares data between threads is instrumented.
if(SPRAY_SANITIZERS STREQUAL thread)
  set_source_files_properties(
    suspects/interval_search.cpp PROPERTIES COMPILE_OPTIONS "-fno-sanitize=thread;-O2")
endif()
