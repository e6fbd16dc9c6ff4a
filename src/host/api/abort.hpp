#pragma once

#include <spray/spray.h>

#include <atomic>

// Not part of the API: libspray exports these for the plug-ins of the same build.
//
// Declares that `endpoint` is about to close, and that its peers are meant to fail. Its close then
// takes about a second at most, and may fail a write that it has received.
extern "C" SPRAY_EXPORT void spray_private_begin_abort(spray_endpoint* endpoint) noexcept;

// Lets another thread shorten the close of `endpoint` in the same way, by setting `*flag`, which
// must outlive the close.
extern "C" SPRAY_EXPORT void spray_private_set_abort_flag(spray_endpoint* endpoint,
                                                          const std::atomic<bool>* flag) noexcept;
