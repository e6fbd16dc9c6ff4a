#pragma once

// Inlines every direct and indirect callee of a large function, except those that are
// gnu::noinline. Sanitizer builds leave it out, because it multiplies their compile time.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
#define SPRAY_FLATTEN
#else
#define SPRAY_FLATTEN [[gnu::flatten]]
#endif
