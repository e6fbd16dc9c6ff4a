#pragma once

// Elementary functions built from IEEE basic operations alone. Unlike the C library's, which picks
// an implementation for the processor at run time, they give the same bits everywhere. The relative
// error is below 1e-13.
namespace spray {

// The natural logarithm. Requires a finite `value` > 0.
double compute_log(double value);

// Requires |`exponent`| < 700.
double compute_exp(double exponent);

}  // namespace spray
