#pragma once

#include <rdma/fi_cm.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_rma.h>
#include <rdma/fi_tagged.h>

#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <vector>

// A client of libfabric that knows the provider only by its name.
namespace spray::test {

struct InfoDeleter {
  void operator()(fi_info* info) const { fi_freeinfo(info); }
};
using InfoPointer = std::unique_ptr<fi_info, InfoDeleter>;

// Hints for the provider that has just been built.
InfoPointer make_hints(std::uint64_t capabilities = FI_MSG | FI_RMA);

// Returns null if fi_getinfo fails.
InfoPointer find_info(const fi_info& hints, const char* node = nullptr,
                      const char* service = nullptr, std::uint64_t flags = 0);

// Polls every node until `is_done` returns true.
void poll_until(const std::function<bool()>& is_done);

// An enabled endpoint in a domain of its own, with one queue for both directions.
class FabricNode {
 public:
  explicit FabricNode(InfoPointer info = find_info(*make_hints()), std::uint64_t bind_flags = 0);
  FabricNode(const FabricNode&) = delete;
  FabricNode& operator=(const FabricNode&) = delete;
  ~FabricNode();

  fi_addr_t insert_name(const void* name) const;
  [[nodiscard]] fi_addr_t insert_peer(const FabricNode& peer) const;

  // The region is closed with the node.
  std::uint64_t register_memory(std::span<std::byte> memory,
                                std::uint64_t access = FI_REMOTE_WRITE);
  void close_regions();

  // Repeats `post` while it returns -FI_EAGAIN, and returns its result.
  static ssize_t retry_post(const std::function<ssize_t()>& post);
  // Returns the next entry or error of the queue. All nodes make progress meanwhile.
  fi_cq_err_entry wait_for_entry();
  static void poll_all_nodes();
  // Moves the queue's entries and errors to `entries`.
  void poll_queue();

  [[nodiscard]] std::vector<std::byte> get_name() const;
  void close_endpoint(int expected_result = 0);

  fid_fabric* fabric = nullptr;
  fid_domain* domain = nullptr;
  fid_av* address_vector = nullptr;
  fid_cq* queue = nullptr;
  fid_ep* endpoint = nullptr;
  std::deque<fi_cq_err_entry> entries;
  bool is_polled = true;  // By poll_all_nodes.

 private:
  std::vector<fid_mr*> regions_;
};

}  // namespace spray::test
