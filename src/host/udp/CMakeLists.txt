spray_add_library(udp spray_backend spray_socket Threads::Threads)
