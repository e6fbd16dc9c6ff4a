// The entry point that libfabric loads, and the provider's error log.

#include <rdma/providers/fi_log.h>
#include <rdma/providers/fi_prov.h>

#include <algorithm>
#include <array>
#include <spray/spray.hpp>
#include <system_error>

#include "base/error.hpp"
#include "host/provider/fabric.hpp"
#include "host/provider/info.hpp"

namespace spray::provider {
namespace {

// libfabric skips a provider whose version is below the application's. Version 1.18, which Open MPI
// 5 requests, requires nothing that the headers of 1.17 lack.
constexpr std::uint32_t kApiVersion =
    std::max<std::uint32_t>(FI_VERSION(FI_MAJOR_VERSION, FI_MINOR_VERSION), FI_VERSION(1, 18));

fi_provider descriptor = {.version = FI_VERSION(SPRAY_VERSION_MAJOR, SPRAY_VERSION_MINOR),
                          .fi_version = kApiVersion,
                          .context = {},
                          .name = kProviderName,
                          .getinfo = get_info,
                          .fabric = Fabric::open_fabric,
                          .cleanup = nullptr};

int report_error(const std::exception& error, int code) {
  log_error(error);
  return -code;
}

}  // namespace

void log_error(const std::exception& error) {
  fi_log(&descriptor, FI_LOG_WARN, FI_LOG_CORE, __func__, __LINE__, "%s\n", error.what());
}

int convert_current_exception() noexcept {
  try {
    throw;
  } catch (const Error& error) {
    constexpr std::array kCodes = {0, FI_EINVAL, FI_EAGAIN, FI_ENOMEM, FI_EIO};
    return report_error(error, kCodes[error.get_result()]);
  } catch (const InputError& error) {
    return report_error(error, FI_EINVAL);
  } catch (const std::system_error& error) {
    return report_error(error, error.code().value());
  } catch (const std::bad_alloc& error) {
    return report_error(error, FI_ENOMEM);
  } catch (const std::exception& error) {
    return report_error(error, FI_EOTHER);
  }
}

}  // namespace spray::provider

extern "C" SPRAY_EXPORT fi_provider* fi_prov_ini() { return &spray::provider::descriptor; }
