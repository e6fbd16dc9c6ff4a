/* The smallest use of libspray: one endpoint writes a string into the memory of another. */

#include <spray/spray.h>
#include <stdio.h>
#include <stdlib.h>

static void check_result(spray_result result) {
  if (result != SPRAY_SUCCESS) {
    fprintf(stderr, "%s\n", spray_get_last_error());
    exit(EXIT_FAILURE);
  }
}

int main(void) {
  /* The receiver exposes a buffer. A real program sends `address` and `key` to its peer. */
  char buffer[64] = "";
  spray_endpoint* receiver = NULL;
  spray_address address;
  spray_key key = 0;
  check_result(spray_open_endpoint(NULL, &receiver));
  check_result(spray_get_address(receiver, &address));
  check_result(spray_register_memory(receiver, buffer, sizeof(buffer), &key));

  const char text[] = "hello from libspray";
  spray_endpoint* sender = NULL;
  spray_write write = {
      .key = key, .source = text, .size = sizeof(text), .flags = SPRAY_WRITE_WITH_IMMEDIATE};
  check_result(spray_open_endpoint(NULL, &sender));
  check_result(spray_connect_peer(sender, &address, &write.peer));
  check_result(spray_post_writes(sender, &write, 1));

  spray_completion completion;
  size_t count = 0;
  check_result(spray_poll_completions(sender, &completion, 1, SPRAY_WAIT_FOREVER, &count));
  if (completion.status != SPRAY_WRITE_OK) {
    fprintf(stderr, "the write failed: %s\n", spray_get_status_name(completion.status));
    return EXIT_FAILURE;
  }
  check_result(spray_poll_completions(receiver, &completion, 1, SPRAY_WAIT_FOREVER, &count));
  printf("%s\n", buffer);

  spray_close_endpoint(sender);
  spray_close_endpoint(receiver);
  return EXIT_SUCCESS;
}
