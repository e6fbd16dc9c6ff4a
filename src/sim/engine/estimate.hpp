#pragma once

#include <cstdint>

#include "sim/engine/model.hpp"

namespace spray::engine {

// The data packets that the NICs of `leaf` send and receive in one step: its share of the work.
double estimate_leaf_load(const Model& model, std::uint32_t leaf);

// The rows of links.csv, if every port ran at its line rate.
double estimate_link_row_count(const Model& model);

// Peak bytes of one leaf's state, of the model, and of one thread's buffers.
std::uint64_t estimate_leaf_memory_size(const Model& model, std::uint32_t leaf);
std::uint64_t estimate_model_memory_size(const Model& model);
std::uint64_t estimate_thread_memory_size(const Model& model);

// Peak resident bytes of run_simulation and of the output of its results.
std::uint64_t estimate_memory_size(const Model& model, std::uint32_t thread_count);
// The same for a coordinator and `worker_count` workers on one machine, in sum.
std::uint64_t estimate_workers_memory_size(const Model& model, std::uint32_t worker_count);
// What an earlier control run in the same process adds to that.
std::uint64_t estimate_control_memory_size(const Model& model);

}  // namespace spray::engine
