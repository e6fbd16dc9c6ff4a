spray_add_test(store spray_store)
