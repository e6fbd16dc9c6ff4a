#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <string_view>
#include <type_traits>

#include "scenario/scenario.hpp"
#include "transport/policy_registry.hpp"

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
inline constexpr auto kEnumNames<transport::Priority> = make_names("normal", "high");
template <>
inline constexpr auto kEnumNames<PayloadMode> = make_names("synthetic", "bytes");
template <>
inline constexpr auto kEnumNames<TrafficPattern> = make_names("all-to-all", "ring", "permutation",
                                                              "incast", "list", "all-reduce",
                                                              "all-gather", "reduce-scatter",
                                                              "broadcast", "reduce", "graph");
template <>
inline constexpr auto kEnumNames<CollectiveKind> = make_names("all-reduce", "all-gather",
                                                              "reduce-scatter", "all-to-all",
                                                              "broadcast", "reduce", "gather",
                                                              "scatter", "message");
template <>
inline constexpr auto kEnumNames<CollectiveAlgorithm> = make_names("ring", "tree");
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
constexpr std::span<const std::string_view> list_enum_names() {
  if constexpr (std::is_same_v<Enum, transport::PathSelection>) {
    return transport::list_path_selections();
  } else if constexpr (std::is_same_v<Enum, transport::CongestionControl>) {
    return transport::list_congestion_controls();
  } else {
    return kEnumNames<Enum>;
  }
}

template <typename Enum>
constexpr std::string_view get_enum_name(Enum value) {
  return list_enum_names<Enum>()[static_cast<std::size_t>(value)];
}

}  // namespace spray
