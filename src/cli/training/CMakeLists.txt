add_executable(spray-training EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(spray-training PRIVATE spray_engine)
spray_optimize_for_build_time(spray-training)
