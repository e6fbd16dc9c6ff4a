set(SPRAY_TORCH_PYTHON "" CACHE FILEPATH "A Python with PyTorch, for which to build spray_torch")
if(NOT SPRAY_TORCH_PYTHON)
  return()
endif()

# Sets `variable` to the strings of the Python `expression`.
function(spray_query_python variable expression)
  execute_process(
    COMMAND ${CMAKE_COMMAND} -E env TORCH_DEVICE_BACKEND_AUTOLOAD=0 ${SPRAY_TORCH_PYTHON} -c
            "import sysconfig, torch.utils.cpp_extension as torch; print(*${expression}, sep=';')"
    OUTPUT_VARIABLE output OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
  set(${variable} ${output} PARENT_SCOPE)
endfunction()

spray_query_python(
  paths "[sysconfig.get_path('platlib'), torch.library_paths()[0], sysconfig.get_path('include'),
          *torch.include_paths()]")
list(POP_FRONT paths site_directory library_directory)

# The module has its own copy of libspray, so the package needs no other file of spray.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(spray_torch MODULE ${sources} $<TARGET_OBJECTS:spray_api>)
set(package_root ${PROJECT_BINARY_DIR}/python)
set_target_properties(
  spray_torch
  PROPERTIES PREFIX ""
             OUTPUT_NAME _backend
             LIBRARY_OUTPUT_DIRECTORY ${package_root}/spray_torch
             SKIP_BUILD_RPATH ON
             UNITY_BUILD ${SPRAY_UNITY_BUILD})
target_include_directories(spray_torch SYSTEM PRIVATE ${paths})
target_link_directories(spray_torch PRIVATE ${library_directory})
target_link_libraries(spray_torch PRIVATE spray_collectives spray_api c10 torch_cpu torch_python)
target_link_options(spray_torch PRIVATE
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
spray_optimize_for_build_time(spray_torch)

set(metadata_directory spray_torch.dist-info)
foreach(name IN ITEMS __init__.py callback_labels.py rendezvous.py)
  configure_file(spray_torch/${name} ${package_root}/spray_torch/${name} COPYONLY)
endforeach()
foreach(name IN ITEMS METADATA RECORD entry_points.txt)
  configure_file(metadata/${name} ${package_root}/${metadata_directory}/${name} @ONLY)
endforeach()
install(DIRECTORY ${package_root}/ DESTINATION ${site_directory} COMPONENT torch EXCLUDE_FROM_ALL)
