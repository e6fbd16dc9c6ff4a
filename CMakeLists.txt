cmake_minimum_required(VERSION 3.25)
project(spray VERSION 0.1.0 LANGUAGES C CXX)

include(cmake/BuildOptions.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Components.cmake)

spray_add_subdirectories(src)
if(SPRAY_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  spray_add_subdirectories(tests)
endif()
