spray_add_test(collectives spray_collectives spray_messaging spray::spray)
