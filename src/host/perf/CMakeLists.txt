spray_add_library(perf spray_api spray_socket)
