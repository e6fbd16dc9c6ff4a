spray_add_test(fabric spray_fabric)
