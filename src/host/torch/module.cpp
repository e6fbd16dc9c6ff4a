// The Python module spray_torch._backend.

#include <pybind11/chrono.h>
#include <pybind11/stl.h>
#include <torch/csrc/utils/pybind.h>
#include <unistd.h>

#include "host/torch/backend.hpp"
#include "host/torch/interpreter_lock.hpp"

namespace spray::torch_backend {
namespace {

namespace python = pybind11;
using collectives::Group;

// The limits of SPRAY_TIMEOUT_MS.
constexpr std::int64_t kMinTimeoutMs = 100;
constexpr std::int64_t kMaxTimeoutMs = 3'600'000;

// The interpreter's lock guards it.
std::vector<std::weak_ptr<Group>> open_groups;

// The group's thread takes the interpreter's lock to free a tensor. A forked child has no such
// thread, and must not close its parent's endpoints.
void delete_group(Group* group, pid_t owner_id) {
  if (getpid() != owner_id) {
    return;
  }
  const InterpreterLockRelease release;
  delete group;
}

// No thread may take the interpreter's lock during its finalization, and a peer may still need the
// last acknowledgement, which a close delivers. Unless an exception has ended the program, the
// submitted collectives finish first, since the peers may wait for them.
void close_groups() {
  const auto groups = std::exchange(open_groups, {});
  const bool is_normal_exit = PySys_GetObject("last_value") == nullptr;
  const python::gil_scoped_release release;
  const auto visit_groups = [&](const auto& function) {
    for (const std::weak_ptr<Group>& weak_group : groups) {
      if (const std::shared_ptr<Group> group = weak_group.lock()) {
        function(*group);
      }
    }
  };
  if (is_normal_exit) {
    visit_groups([](Group& group) {
      std::ignore = wait_for_group_callbacks(&group, std::chrono::milliseconds{kMaxTimeoutMs});
    });
    visit_groups([](Group& group) { group.wait_for_collectives(); });
    Work::begin_exit();
    visit_groups([](Group& group) { group.close_group("the process exits"); });
  } else {
    Work::begin_exit();
    visit_groups([](Group& group) { group.abort_group("the process exits"); });
  }
  Work::wait_for_callbacks();
}

std::vector<messaging::Name> exchange_names(const messaging::Name& local_name,
                                            const python::function& gather_values) {
  const python::bytes value(reinterpret_cast<const char*>(&local_name), sizeof(local_name));
  std::vector<messaging::Name> names;
  for (std::string bytes : gather_values(value).cast<std::vector<std::string>>()) {
    bytes.resize(sizeof(messaging::Name));
    names.push_back(messaging::Name::import_name(bytes.data()));
    TORCH_CHECK(names.back().is_valid(), "spray: rank ", names.size() - 1,
                " has another version of spray_torch");
  }
  return names;
}

c10::intrusive_ptr<c10d::Backend> create_backend(int rank, std::size_t thread_count,
                                                 std::chrono::milliseconds timeout,
                                                 const std::string& addresses,
                                                 const python::function& gather_values) {
  const auto settings = messaging::EndpointSettings::read_environment(
      addresses.c_str(), static_cast<std::uint32_t>(std::clamp<std::int64_t>(
                             timeout.count(), kMinTimeoutMs, kMaxTimeoutMs)));
  const std::shared_ptr<Group> group(
      new Group(rank, thread_count, settings,
                [&](const messaging::Name& name) { return exchange_names(name, gather_values); }),
      [owner_id = getpid()](Group* pointer) { delete_group(pointer, owner_id); });
  std::erase_if(open_groups, std::mem_fn(&std::weak_ptr<Group>::expired));
  open_groups.push_back(group);
  return c10::make_intrusive<Backend>(group, timeout);
}

}  // namespace

PYBIND11_MODULE(_backend, module) {
  module.def("create_backend", create_backend);
  const python::class_<CallbackContext> context_type(module, "CallbackContext");
  module.def("record_attachment", record_attachment);
  module.def("exchange_callback_context", exchange_callback_context);
  module.def("get_collective_group", [](const c10d::Work& work) {
    const auto* own_work = dynamic_cast<const Work*>(&work);
    return own_work != nullptr ? own_work->get_collective_group() : nullptr;
  });
  // Any exit handler may call a collective. The interpreter releases the handlers' arguments when
  // all have run, and before its finalization.
  python::module_::import("atexit").attr("register")(python::module_::import("builtins").attr("id"),
                                                     python::capsule(close_groups));
  const python::cpp_function forget_threads([] {
    open_groups.clear();
    Work::forget_callbacks();
    forget_pending_futures();
  });
  python::module_::import("os").attr("register_at_fork")(python::arg("after_in_child") =
                                                             forget_threads);
}

}  // namespace spray::torch_backend
