#pragma once

#include <string>
#include <string_view>

#include "cluster/sweep/sweep.hpp"

namespace spray::sweep {

// The contents of sweep.html. Its size is bounded.
std::string format_sweep_page(const Sweep& sweep);

// page/sweep.html with its style and scripts. The build generates this function.
std::string_view get_page_template();

}  // namespace spray::sweep
