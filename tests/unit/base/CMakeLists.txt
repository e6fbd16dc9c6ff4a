spray_add_test(base spray_base)
