spray_add_test(fuzz spray_fuzz)
