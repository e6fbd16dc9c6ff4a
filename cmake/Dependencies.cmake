# Third-party code is linked statically, so that the installed files need only the C library.
find_package(Threads REQUIRED)
find_program(SPRAY_PROTOC protoc REQUIRED)

# Defines spray::<name> for the static archive lib<name>.a.
function(spray_import_archive name)
  find_library(SPRAY_${name}_ARCHIVE lib${name}.a REQUIRED)
  add_library(spray::${name} STATIC IMPORTED)
  set_target_properties(spray::${name} PROPERTIES IMPORTED_LOCATION ${SPRAY_${name}_ARCHIVE})
endfunction()

# Defines spray::<name> for a library that consists of headers. The remaining arguments are its
# preprocessor definitions.
function(spray_import_headers name header)
  find_path(SPRAY_${name}_INCLUDE_DIRECTORY ${header} REQUIRED)
  add_library(spray::${name} INTERFACE IMPORTED)
  target_include_directories(spray::${name} INTERFACE ${SPRAY_${name}_INCLUDE_DIRECTORY})
  target_compile_definitions(spray::${name} INTERFACE ${ARGN})
endfunction()

spray_import_archive(csv)
spray_import_archive(protobuf-lite)
spray_import_archive(sodium)
spray_import_archive(z)
spray_import_archive(zstd)
spray_import_headers(asio asio.hpp ASIO_STANDALONE ASIO_NO_DEPRECATED)
spray_import_headers(cli11 CLI/CLI.hpp)
spray_import_headers(fmt_headers fmt/format-inl.h)
spray_import_headers(json nlohmann/json.hpp)
spray_import_headers(toml toml++/toml.h)
spray_import_headers(xxhash xxhash.h XXH_INLINE_ALL)

# Debian has no static fmt, and its header-only mode compiles the whole library in every file.
add_library(spray_fmt STATIC ${CMAKE_CURRENT_LIST_DIR}/fmt_library.cpp)
target_link_libraries(spray_fmt PUBLIC spray::fmt_headers)
add_library(spray::fmt ALIAS spray_fmt)
