option(SPRAY_BUILD_TESTS "Build the tests" ON)
option(SPRAY_WARNINGS_AS_ERRORS "Treat compiler warnings as errors" OFF)
option(SPRAY_LINK_TIME_OPTIMIZATION "Optimize across the libraries of the simulator" OFF)
option(SPRAY_UNITY_BUILD "Compile each component as one file, which halves the build time" ON)
set(SPRAY_PROFILE_OUTPUT "" CACHE PATH "Instrument the packet path, which writes its profile here")
set(SPRAY_PROFILE_INPUT "" CACHE PATH "Optimize the packet path with the profile in this directory")
set(SPRAY_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
set(CMAKE_COMPILE_WARNING_AS_ERROR ${SPRAY_WARNINGS_AS_ERRORS})
set(CMAKE_INTERPROCEDURAL_OPTIMIZATION ${SPRAY_LINK_TIME_OPTIMIZATION})
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

# Fused multiply-add contraction would make the digest depend on the processor.
add_compile_options(-Wall -Wextra -Wshadow -Wconversion -Wno-sign-conversion -ffp-contract=off)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 13)
  # GCC 12 reports an overlap in correct uses of std::string's operator+, and takes the source
  # files of a unity build for headers.
  add_compile_options(-Wno-restrict $<$<COMPILE_LANGUAGE:CXX>:-Wno-subobject-linkage>)
endif()
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  add_compile_options(-march=x86-64-v2)
endif()
if(SPRAY_SANITIZERS)
  add_compile_options(-fsanitize=${SPRAY_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${SPRAY_SANITIZERS})
  # Asio has atomic fences. ThreadSanitizer ignores them, which can add reports but hide none.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
endif()

# A sanitizer's runtime intercepts the shared C++ library.
if(NOT SPRAY_SANITIZERS)
  set(SPRAY_STATIC_RUNTIME_OPTIONS -static-libstdc++ -static-libgcc)
endif()
