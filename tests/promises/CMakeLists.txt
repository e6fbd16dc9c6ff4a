spray_add_test(promises spray_fuzz)
