#pragma once

#include <algorithm>
#include <cstddef>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "base/error.hpp"
#include "transport/profile.hpp"

namespace spray::transport {

// Holds the policy whose `kName` the scenario selects. Policies that share a name decide among
// themselves with `static bool is_selected(const Profile&)`; the first match wins. Calls of
// `DefaultPolicy` are inlined; those of the others stay out of the caller's instruction stream.
template <typename DefaultPolicy, typename... OtherPolicies>
class PolicyVariant {
 public:
  // Reads only `profile.config` and `profile.topology`.
  explicit PolicyVariant(const Profile& profile) {
    SPRAY_CHECK(try_select<DefaultPolicy>(profile) || (try_select<OtherPolicies>(profile) || ...));
  }

  // Calls the template `visitor` with each policy's type.
  static void visit_types(auto visitor) {
    visitor.template operator()<DefaultPolicy>();
    (visitor.template operator()<OtherPolicies>(), ...);
  }
  // Without duplicates.
  static std::vector<std::string_view> list_names() {
    std::vector<std::string_view> names;
    visit_types([&]<typename Policy>() {
      if (std::ranges::count(names, Policy::kName) == 0) {
        names.push_back(Policy::kName);
      }
    });
    return names;
  }

  // Returns `visitor(policy)`.
  template <typename Visitor>
  [[gnu::always_inline]] decltype(auto) visit(Visitor visitor) {
    if (auto* policy = std::get_if<DefaultPolicy>(&policy_)) [[likely]] {
      return visitor(*policy);
    }
    return visit_other<OtherPolicies...>(policy_, visitor);
  }
  template <typename Visitor>
  [[gnu::always_inline]] decltype(auto) visit(Visitor visitor) const {  // NOLINT(*-use-nodiscard)
    if (const auto* policy = std::get_if<DefaultPolicy>(&policy_)) [[likely]] {
      return visitor(*policy);
    }
    return visit_other<OtherPolicies...>(policy_, visitor);
  }

  // Requires that `Policy` is selected.
  template <typename Policy>
  [[nodiscard]] Policy& get() {
    return std::get<Policy>(policy_);
  }
  template <typename Policy>
  [[nodiscard]] const Policy& get() const {
    return std::get<Policy>(policy_);
  }

  [[nodiscard]] std::size_t get_memory_size() const {
    return visit([](const auto& policy) { return policy.get_memory_size(); });
  }

  // The reader has the writer's profile, and so the same policy.
  template <typename Archive>
  void visit_state(Archive& archive) {
    visit([&](auto& policy) { archive(policy); });
  }

 private:
  template <typename Policy>
  bool try_select(const Profile& profile) {
    bool is_selected = false;
    if constexpr (requires { Policy::is_selected(profile); }) {
      is_selected = Policy::is_selected(profile);
    } else {
      is_selected = Policy::get_selected_name(profile.config) == Policy::kName;
    }
    if (is_selected) {
      policy_.template emplace<Policy>();
    }
    return is_selected;
  }

  template <typename Policy, typename... LaterPolicies, typename Variant, typename Visitor>
  [[gnu::always_inline]] static decltype(auto) find_and_visit(Variant& variant, Visitor& visitor) {
    if constexpr (sizeof...(LaterPolicies) != 0) {
      if (!std::holds_alternative<Policy>(variant)) {
        return find_and_visit<LaterPolicies...>(variant, visitor);
      }
    }
    return visitor(std::get<Policy>(variant));
  }
  template <typename... Policies, typename Variant, typename Visitor>
  [[gnu::noinline]] static decltype(auto) visit_other(Variant& variant, Visitor visitor) {
    return find_and_visit<Policies...>(variant, visitor);
  }

  std::variant<DefaultPolicy, OtherPolicies...> policy_;
};

}  // namespace spray::transport
