// Usage: full_heap_client [--used-runtime]
//
// A C program, for which libfabric loads the provider and the C++ runtime with dlopen. A thread's
// first call finds the heap full. With the option, the runtime was loaded and used before.

#include <dlfcn.h>
#include <pthread.h>
#include <rdma/fabric.h>
#include <rdma/fi_domain.h>
#include <rdma/fi_errno.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
void* __libc_malloc(size_t size);

static _Thread_local bool is_heap_full;
static struct fi_info* info;
static struct fid_fabric* fabric;

void* malloc(size_t size) { return is_heap_full ? NULL : __libc_malloc(size); }

static void* open_domain(void* result) {
  struct fid_domain* domain = NULL;
  is_heap_full = true;
  *(int*)result = fi_domain(fabric, info, &domain, NULL);
  is_heap_full = false;
  return NULL;
}

static void use_runtime(void) {
  void* (*get_exception_state)(void) = NULL;
  *(void**)&get_exception_state = dlsym(dlopen("libstdc++.so.6", RTLD_NOW), "__cxa_get_globals");
  get_exception_state();
}

int main(int argument_count, char** arguments) {
  if (dlopen("libstdc++.so.6", RTLD_NOW | RTLD_NOLOAD) != NULL) {
    puts("skipped: a dependency has loaded the C++ runtime");
    return 0;
  }
  if (argument_count > 1 && strcmp(arguments[1], "--used-runtime") == 0) {
    use_runtime();
  }
  int result = fi_getinfo(FI_VERSION(1, 9), NULL, NULL, 0, NULL, &info);
  pthread_t thread;
  if (result == 0 && fi_fabric(info->fabric_attr, &fabric, NULL) == 0 &&
      pthread_create(&thread, NULL, open_domain, &result) == 0) {
    pthread_join(thread, NULL);
  }
  printf("result: %s\n", fi_strerror(-result));
  return result != -FI_ENOMEM;
}
