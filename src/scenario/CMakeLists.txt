spray_add_library(scenario spray_transport spray::csv spray::toml spray::z)
spray_add_source_directories(spray_scenario . graph trace)
spray_optimize_for_build_time(spray_scenario)
spray_add_subdirectories(${CMAKE_CURRENT_SOURCE_DIR})
