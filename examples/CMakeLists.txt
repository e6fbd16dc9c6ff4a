# Builds inside the project, or by itself against an installed libspray.
cmake_minimum_required(VERSION 3.25)
project(spray_examples LANGUAGES C CXX)

if(NOT TARGET spray::spray)
  find_package(spray REQUIRED)
endif()

add_executable(single_write single_write.c)
target_link_libraries(single_write PRIVATE spray::spray)

add_executable(ring_all_reduce ring_all_reduce.cpp)
target_compile_features(ring_all_reduce PRIVATE cxx_std_20)
target_link_libraries(ring_all_reduce PRIVATE spray::spray)
