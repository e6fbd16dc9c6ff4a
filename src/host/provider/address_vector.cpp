#include "host/provider/address_vector.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <cstdio>
#include <cstring>
#include <string_view>

namespace spray::provider {
namespace {

// A name gives access to its endpoint, so the text for logs has only a digest of it.
const char* format_name(fid_av* /*handle*/, const void* name, char* output, std::size_t* size) {
  const std::size_t digest =
      std::hash<std::string_view>{}({static_cast<const char*>(name), messaging::kShortNameSize});
  *size = std::snprintf(output, *size, "%s://%016zx", kProviderName, digest) + 1;
  return output;
}

// Adds `increment` to the number that ends `text`, as fi_av_insertsym does to nodes and services.
std::string increment_suffix(const std::string& text, std::size_t increment) {
  if (increment == 0) {
    return text;
  }
  for (const int family : {AF_INET, AF_INET6}) {
    std::array<std::uint32_t, 4> words{};
    if (inet_pton(family, text.c_str(), words.data()) == 1) {
      std::uint32_t& last_word = family == AF_INET ? words.front() : words.back();
      last_word = htonl(ntohl(last_word) + static_cast<std::uint32_t>(increment));
      std::array<char, INET6_ADDRSTRLEN> result{};
      return inet_ntop(family, words.data(), result.data(), result.size());
    }
  }
  const std::size_t start = text.find_last_not_of("0123456789") + 1;
  if (start == text.size()) {
    throw InputError(fmt::format("fi_av_insertsym: '{}' has no numeric suffix", text));
  }
  return fmt::format("{}{:0{}}", text.substr(0, start), std::stoull(text.substr(start)) + increment,
                     text.size() - start);
}

// The result is invalid, and the cause is logged, if the lookup fails.
Name fetch_name(const std::string& node, const std::string& service) {
  Name name;
  run_operation([&] {
    name = look_up_name(node.empty() ? nullptr : node.c_str(), service.c_str()).name;
    return 0;
  });
  return name;
}

// An fi_info's src_addr with a service stands for the endpoint that serves its name there.
Name resolve_name(const void* bytes) {
  const SourceAddress source = SourceAddress::import_address(bytes);
  return source.service[0] == '\0' ? Name::import_name(bytes)
                                   : fetch_name(source.node.data(), source.service.data());
}

}  // namespace

bool export_name(const Name& name, void* output, std::size_t* size) {
  const std::size_t capacity = std::exchange(*size, name.get_size());
  if (capacity != 0) {
    std::memcpy(output, &name, std::min(capacity, name.get_size()));
  }
  return capacity >= name.get_size();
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
  static fi_ops_av operations = {
    .size = sizeof(fi_ops_av),
    .insert = insert_names,
    .insertsvc = insert_service,
    .insertsym = insert_services,
    .remove = remove_names,
    .lookup = copy_name,
    .straddr = format_name,
    .av_set = kUnsupported,
#if SPRAY_HAS_LIBFABRIC_1_20
    .insert_auth_key = kUnsupported,
    .lookup_auth_key = kUnsupported,
    .set_user_id = kUnsupported,
#endif
  };
  ops = &operations;
}

int AddressVector::insert_names(fid_av* handle, const void* names, std::size_t count,
                                fi_addr_t* addresses, std::uint64_t flags, void* context) {
  return run_operation([&] {
    std::vector<Name> imported_names;
    for (const auto* bytes = static_cast<const std::byte*>(names); imported_names.size() < count;) {
      imported_names.push_back(resolve_name(bytes));
      bytes += Name::import_name(bytes).get_size();
    }
    return convert_handle(handle).add_names(imported_names, addresses, flags, context);
  });
}

int AddressVector::insert_service(fid_av* handle, const char* node, const char* service,
                                  fi_addr_t* address, std::uint64_t flags, void* context) {
  return insert_services(handle, node, 1, service, 1, address, flags, context);
}

int AddressVector::insert_services(fid_av* handle, const char* node, std::size_t node_count,
                                   const char* service, std::size_t service_count,
                                   fi_addr_t* addresses, std::uint64_t flags, void* context) {
  if (service == nullptr) {
    return -FI_EINVAL;
  }
  return run_operation([&] {
    std::vector<Name> names;
    for (std::size_t node_index = 0; node_index < node_count; ++node_index) {
      for (std::size_t service_index = 0; service_index < service_count; ++service_index) {
        names.push_back(fetch_name(increment_suffix(node == nullptr ? "" : node, node_index),
                                   increment_suffix(service, service_index)));
      }
    }
    return convert_handle(handle).add_names(names, addresses, flags, context);
  });
}

int AddressVector::add_names(std::span<const Name> names, fi_addr_t* addresses, std::uint64_t flags,
                             void* context) {
  if ((flags & ~(FI_MORE | FI_SYNC_ERR)) != 0) {
    return -FI_EBADFLAGS;
  }
  const auto lock = domain_->lock_objects();
  // An allocation must not fail after some of the names.
  if (names_.capacity() < names_.size() + names.size()) {
    names_.reserve(names_.size() + std::max(names_.size(), names.size()));
  }
  int inserted_count = 0;
  for (std::size_t index = 0; index < names.size(); ++index) {
    const bool is_valid = names[index].is_valid();
    const fi_addr_t address = is_valid ? add_name(names[index]) : FI_ADDR_NOTAVAIL;
    inserted_count += is_valid ? 1 : 0;
    if (addresses != nullptr) {
      addresses[index] = address;
    }
    if ((flags & FI_SYNC_ERR) != 0) {
      static_cast<int*>(context)[index] = is_valid ? 0 : FI_EINVAL;
    }
  }
  domain_->expect_peers(names_.size());
  return inserted_count;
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
    const Name* name = vector.find_name(address);
    if (name == nullptr) {
      return -FI_EINVAL;
    }
    run_operation([&] {
      vector.domain_->remove_peer(*name, vector);
      return 0;
    });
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
