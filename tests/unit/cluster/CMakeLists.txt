spray_add_test(cluster spray_cluster spray_fuzz spray::asio)
