spray_add_library(analysis spray_fabric spray_workload)
spray_add_source_directories(spray_analysis metrics suspects verdicts)
if(SPRAY_PROFILE_OUTPUT)
  spray_optimize_for_build_time(spray_analysis)
endif()

# The suspects' search runs on one thread, on data that no other has. ThreadSanitizer would make it
# 20 times as slow.
if(SPRAY_SANITIZERS STREQUAL thread)
  set_source_files_properties(
    suspects/event_groups.cpp suspects/interval_search.cpp suspects/likelihood.cpp
    suspects/model_search.cpp suspects/observation_table.cpp
    PROPERTIES COMPILE_OPTIONS "-fno-sanitize=thread;-O2")
endif()
