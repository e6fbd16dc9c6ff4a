#include "provider/address_vector.hpp"

#include <cstdio>
#include <cstring>
#include <string_view>

namespace spray::provider {
namespace {

Name import_name(const void* names, std::size_t index) {
  Name name;
  std::memcpy(&name, static_cast<const std::byte*>(names) + index * sizeof(Name), sizeof(Name));
  return name;
}

// A name gives access to its endpoint, so the text for logs has only a digest of it.
const char* format_name(fid_av* /*handle*/, const void* name, char* output, std::size_t* size) {
  const std::size_t digest =
      std::hash<std::string_view>{}({static_cast<const char*>(name), sizeof(Name)});
  *size = std::snprintf(output, *size, "%s://%016zx", kProviderName, digest) + 1;
  return output;
}

}  // namespace

bool export_name(const Name& name, void* output, std::size_t* size) {
  const std::size_t capacity = std::exchange(*size, sizeof(name));
  if (capacity != 0) {
    std::memcpy(output, &name, std::min(capacity, sizeof(name)));
  }
  return capacity >= sizeof(name);
}

int AddressVector::open_vector(fid_domain* domain, fi_av_attr* attributes, fid_av** output,
                               void* context) {
  if (attributes->name != nullptr || attributes->rx_ctx_bits != 0 ||
      (attributes->flags & ~FI_SYMMETRIC) != 0) {
    return -FI_ENOSYS;
  }
  if (attributes->type == FI_AV_UNSPEC) {
    attributes->type = FI_AV_TABLE;
  }
  return open_object<AddressVector>(output, Domain::convert_handle(domain), context);
}

AddressVector::AddressVector(Domain& domain, void* context)
    : Object(FI_CLASS_AV, context), domain_(domain) {
  static fi_ops_av operations = {.size = sizeof(fi_ops_av),
                                 .insert = insert_names,
                                 .insertsvc = kUnsupported,
                                 .insertsym = kUnsupported,
                                 .remove = remove_names,
                                 .lookup = copy_name,
                                 .straddr = format_name,
                                 .av_set = kUnsupported};
  ops = &operations;
}

int AddressVector::insert_names(fid_av* handle, const void* names, std::size_t count,
                                fi_addr_t* addresses, std::uint64_t flags, void* context) {
  if ((flags & ~(FI_MORE | FI_SYNC_ERR)) != 0) {
    return -FI_EBADFLAGS;
  }
  return run_operation([&] {
    AddressVector& vector = convert_handle(handle);
    const auto lock = vector.domain_->lock_objects();
    int inserted_count = 0;
    for (std::size_t index = 0; index < count; ++index) {
      const Name name = import_name(names, index);
      const bool is_valid = name.version == kProtocolVersion;
      const fi_addr_t address = is_valid ? vector.add_name(name) : FI_ADDR_NOTAVAIL;
      inserted_count += is_valid ? 1 : 0;
      if (addresses != nullptr) {
        addresses[index] = address;
      }
      if ((flags & FI_SYNC_ERR) != 0) {
        static_cast<int*>(context)[index] = is_valid ? 0 : FI_EINVAL;
      }
    }
    return inserted_count;
  });
}

// fi_av(3): a table assigns the lowest free index.
fi_addr_t AddressVector::add_name(const Name& name) {
  while (find_name(first_free_index_) != nullptr) {
    ++first_free_index_;
  }
  names_.resize(std::max(names_.size(), first_free_index_ + 1));
  names_[first_free_index_] = name;
  return first_free_index_;
}

int AddressVector::remove_names(fid_av* handle, fi_addr_t* addresses, std::size_t count,
                                std::uint64_t /*flags*/) {
  AddressVector& vector = convert_handle(handle);
  const auto lock = vector.domain_->lock_objects();
  for (const fi_addr_t address : std::span(addresses, count)) {
    if (vector.find_name(address) == nullptr) {
      return -FI_EINVAL;
    }
    vector.names_[address].reset();
    vector.first_free_index_ = std::min(vector.first_free_index_, address);
  }
  return FI_SUCCESS;
}

int AddressVector::copy_name(fid_av* handle, fi_addr_t address, void* output, std::size_t* size) {
  AddressVector& vector = convert_handle(handle);
  const auto lock = vector.domain_->lock_objects();
  const Name* name = vector.find_name(address);
  if (name == nullptr) {
    return -FI_EINVAL;
  }
  export_name(*name, output, size);
  return FI_SUCCESS;
}

}  // namespace spray::provider
