spray_add_test(api spray_api)
