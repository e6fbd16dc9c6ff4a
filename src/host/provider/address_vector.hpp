#pragma once

#include <optional>
#include <vector>

#include "host/provider/domain.hpp"
#include "host/provider/name_service.hpp"

namespace spray::provider {

// A table of names, in which an fi_addr_t is an index.
class AddressVector : public Object<AddressVector, fid_av> {
 public:
  static int open_vector(fid_domain* domain, fi_av_attr* attributes, fid_av** output,
                         void* context);

  AddressVector(Domain& domain, void* context);

  [[nodiscard]] const Domain& get_domain() const { return *domain_; }

  // Returns null if `address` is not in the table. Requires the domain's lock.
  [[nodiscard]] const Name* find_name(fi_addr_t address) const {
    return address < names_.size() && names_[address] ? &*names_[address] : nullptr;
  }

 private:
  static int insert_names(fid_av* handle, const void* names, std::size_t count,
                          fi_addr_t* addresses, std::uint64_t flags, void* context);
  static int insert_service(fid_av* handle, const char* node, const char* service,
                            fi_addr_t* address, std::uint64_t flags, void* context);
  static int insert_services(fid_av* handle, const char* node, std::size_t node_count,
                             const char* service, std::size_t service_count, fi_addr_t* addresses,
                             std::uint64_t flags, void* context);
  static int remove_names(fid_av* handle, fi_addr_t* addresses, std::size_t count,
                          std::uint64_t flags);
  static int copy_name(fid_av* handle, fi_addr_t address, void* output, std::size_t* size);

  int add_names(std::span<const Name> names, fi_addr_t* addresses, std::uint64_t flags,
                void* context);
  fi_addr_t add_name(const Name& name);

  Reference<Domain> domain_;
  std::vector<std::optional<Name>> names_;
  std::size_t first_free_index_ = 0;  // No entry below it is free.
};

// Copies as much of `name` as fits in `*size` bytes, and sets `*size` to its full size. Returns
// whether all of it fit.
bool export_name(const Name& name, void* output, std::size_t* size);

}  // namespace spray::provider
