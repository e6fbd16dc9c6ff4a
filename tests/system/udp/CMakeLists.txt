spray_add_test(udp spray_api)
