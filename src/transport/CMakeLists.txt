spray_add_library(transport spray_base spray::xxhash)
file(GLOB subdirectory_sources CONFIGURE_DEPENDS */*.cpp)
target_sources(spray_transport PRIVATE ${subdirectory_sources})
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  set_source_files_properties(checksum_avx2.cpp PROPERTIES COMPILE_OPTIONS -mavx2)
  # GCC 12 warns of the undefined operands in its own AVX-512 intrinsics.
  set_source_files_properties(
    checksum_avx512.cpp PROPERTIES COMPILE_OPTIONS
    "-mavx512f;-Wno-uninitialized;$<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>")
endif()
spray_optimize_with_profile(spray_transport)

# The profile is the simulator's, in which the branches of UDP are cold. That makes UDP 15 to 35%
# slower, so libspray links this copy (journal/udp-small-messages.md).
if(SPRAY_PROFILE_INPUT)
  get_target_property(sources spray_transport SOURCES)
  add_library(spray_unprofiled_transport OBJECT ${sources})
  target_link_libraries(spray_unprofiled_transport PRIVATE spray_base spray::xxhash)
  set_target_properties(spray_unprofiled_transport PROPERTIES UNITY_BUILD ${SPRAY_UNITY_BUILD})
endif()
