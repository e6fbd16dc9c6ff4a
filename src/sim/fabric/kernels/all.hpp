// The kernels, each after those that it uses. vector_kernels.cpp includes this file once for each
// instruction set.

// clang-format off
#include "sim/fabric/kernels/column_sort.hpp"
#include "sim/fabric/kernels/scatter.hpp"
#include "sim/fabric/kernels/lane_sort.hpp"
#include "sim/fabric/kernels/port_timing.hpp"
#include "sim/fabric/kernels/departure.hpp"
#include "sim/fabric/kernels/ports.hpp"
// clang-format on
