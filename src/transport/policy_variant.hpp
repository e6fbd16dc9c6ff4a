#pragma once

#include <cstddef>
#include <utility>
#include <variant>

#include "base/error.hpp"
#include "transport/profile.hpp"

namespace spray::transport {

// Holds the first of its policies whose `static bool is_selected(const Profile&)` is true. Calls of
// `DefaultPolicy` are inlined; those of the others stay out of the caller's instruction stream.
template <typename DefaultPolicy, typename... OtherPolicies>
class PolicyVariant {
 public:
  // Reads only `profile.config` and `profile.topology`.
  explicit PolicyVariant(const Profile& profile) {
    SPRAY_CHECK(try_select<DefaultPolicy>(profile) || (try_select<OtherPolicies>(profile) || ...));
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
    if (!Policy::is_selected(profile)) {
      return false;
    }
    policy_.template emplace<Policy>();
    return true;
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
