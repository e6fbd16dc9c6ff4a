#pragma once

#include <array>
#include <cstddef>
#include <string_view>

#include "scenario/scenario.hpp"

// How scenario files spell each enumeration, in the order of the enumerators.
namespace spray {

template <typename... Names>
constexpr auto make_names(Names... names) {
  return std::array<std::string_view, sizeof...(names)>{names...};
}

template <typename Enum>
inline constexpr std::nullptr_t kEnumNames = nullptr;

template <>
inline constexpr auto kEnumNames<NicPorts> = make_names("all-planes", "one-plane");
template <>
inline constexpr auto kEnumNames<Cabling> = make_names("sequential", "rail-optimized");
template <>
inline constexpr auto kEnumNames<transport::PathLabel> = make_names("source-route", "entropy");
template <>
inline constexpr auto kEnumNames<transport::PathSelection> = make_names("adaptive", "reps",
                                                                        "oblivious", "single-path");
template <>
inline constexpr auto kEnumNames<transport::CongestionControl> = make_names("adaptive", "nscc");
template <>
inline constexpr auto kEnumNames<transport::Priority> = make_names("normal", "high");
template <>
inline constexpr auto kEnumNames<PayloadMode> = make_names("synthetic", "bytes");
template <>
inline constexpr auto kEnumNames<TrafficPattern> = make_names("all-to-all", "ring", "permutation",
                                                              "incast", "list", "all-reduce",
                                                              "all-gather", "reduce-scatter");
template <>
inline constexpr auto kEnumNames<HostPlacement> = make_names("contiguous", "strided", "random");
template <>
inline constexpr auto kEnumNames<TrafficScope> = make_names("fabric", "pod");
template <>
inline constexpr auto kEnumNames<FaultTarget> = make_names("fabric-link", "nic-link", "nic", "leaf",
                                                           "spine", "plane", "host", "core-link",
                                                           "core");
template <>
inline constexpr auto kEnumNames<FaultKind> = make_names("down", "flap", "drop", "corrupt",
                                                         "duplicate", "degrade", "delay", "crash",
                                                         "pause", "drain");
template <>
inline constexpr auto kEnumNames<FaultDirection> = make_names("both", "up", "down");

template <typename Enum>
constexpr std::string_view get_enum_name(Enum value) {
  return kEnumNames<Enum>.at(static_cast<std::size_t>(value));
}

}  // namespace spray
