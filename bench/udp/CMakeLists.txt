add_executable(udp_incast udp_incast.cpp)
target_link_libraries(udp_incast PRIVATE spray::spray spray_socket)
spray_optimize_for_build_time(udp_incast)

add_executable(udp_large_post udp_large_post.cpp)
target_link_libraries(udp_large_post PRIVATE spray::spray)
spray_optimize_for_build_time(udp_large_post)
