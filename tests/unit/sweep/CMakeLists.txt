spray_add_test(sweep spray_sweep)
