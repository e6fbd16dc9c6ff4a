#pragma once

#include <pybind11/pybind11.h>

#include <optional>

namespace spray::torch_backend {

// Releases the interpreter's lock during its life, if the thread holds it.
class InterpreterLockRelease {
 public:
  InterpreterLockRelease() {
    if (Py_IsInitialized() != 0 && PyGILState_Check() != 0) {
      release_.emplace();
    }
  }

 private:
  std::optional<pybind11::gil_scoped_release> release_;
};

}  // namespace spray::torch_backend
