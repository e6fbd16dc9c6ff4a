if(TARGET spray-fi)
  spray_add_test(provider spray::spray spray_backend spray_socket ${SPRAY_FABRIC_LIBRARY})
  # protocol_test.cpp needs these parts of the provider. The other tests load it by its name.
  set(parts buffer_window.cpp channel_context.cpp message_receiver.cpp message_sender.cpp
            operation.cpp receive_ring.cpp ring_writer.cpp settings.cpp write_queue.cpp)
  list(TRANSFORM parts PREPEND ${PROJECT_SOURCE_DIR}/src/host/provider/)
  target_sources(provider_test PRIVATE ../serve/processes.cpp ${parts})
  target_compile_definitions(
    provider_test PRIVATE SPRAY_PROVIDER_DIRECTORY="$<TARGET_FILE_DIR:spray-fi>"
                          SPRAY_PROGRAM="$<TARGET_FILE:spray>")
  add_dependencies(provider_test spray-fi spray)
endif()
