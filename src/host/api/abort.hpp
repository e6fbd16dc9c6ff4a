#pragma once

#include <spray/spray.h>

// Not part of the API: libspray exports it for the plug-ins of the same build.
//
// Declares that `endpoint` is about to close, and that its peers are meant to fail. Its close then
// takes about a second at most, and may fail a write that it has received.
extern "C" SPRAY_EXPORT void spray_private_begin_abort(spray_endpoint* endpoint) noexcept;
