spray_add_library(workload spray_scenario spray_transport)
if(SPRAY_PROFILE_OUTPUT)
  spray_optimize_for_build_time(spray_workload)
endif()
