#pragma once

#include <memory>
#include <utility>

namespace twinwarp {

// A member of an object that may be destroyed while its callbacks are pending.
// Not thread-safe.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  // Returns a function that calls `function` only while this Lifetime exists.
  template <typename Function>
  auto guard_callback(Function function) const {
    return [token = std::weak_ptr(token_),
            function = std::move(function)](auto&&... arguments) mutable {
      if (!token.expired()) {
        function(std::forward<decltype(arguments)>(arguments)...);
      }
    };
  }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace twinwarp
