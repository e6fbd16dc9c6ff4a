spray_add_library(analysis spray_fabric spray_workload)
spray_add_source_directories(spray_analysis metrics suspects verdicts)
if(SPRAY_PROFILE_OUTPUT)
  spray_optimize_for_build_time(spray_analysis)
endif()

# ThreadSanitizer makes the suspects' search 20 times as slow, and every run with faults 4 times.
# So only tests/unit/suspects instruments it, in copies of its own.
if(SPRAY_SANITIZERS STREQUAL thread)
  set(search_sources event_groups explainer interval_search likelihood model_search
                     observation_table packet_counter)
  list(TRANSFORM search_sources REPLACE ".+" "${CMAKE_CURRENT_SOURCE_DIR}/suspects/\\0.cpp")
  set_source_files_properties(${search_sources} PROPERTIES COMPILE_OPTIONS
                                                           "-fno-sanitize=thread;-O2")
  set_target_properties(spray_analysis PROPERTIES SPRAY_UNINSTRUMENTED_SOURCES "${search_sources}")
endif()
