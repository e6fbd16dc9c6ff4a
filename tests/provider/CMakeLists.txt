if(TARGET spray-fi)
  spray_add_test(provider spray_backend spray_socket ${SPRAY_FABRIC_LIBRARY})
  target_compile_definitions(provider_test
                             PRIVATE SPRAY_PROVIDER_DIRECTORY="$<TARGET_FILE_DIR:spray-fi>")
  add_dependencies(provider_test spray-fi)
endif()
