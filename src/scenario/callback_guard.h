#pragma once

#include <memory>
#include <utility>

namespace twinwarp {

// A member of an object whose asynchronous callbacks may outlive it.
class CallbackGuard {
 public:
  CallbackGuard() = default;
  CallbackGuard(const CallbackGuard&) = delete;
  CallbackGuard& operator=(const CallbackGuard&) = delete;

  // Returns a callback that runs `function` only while this guard exists.
  template <typename Function>
  auto guard_callback(Function function) const {
    return [token = std::weak_ptr<bool>(token_),
            function = std::move(function)](auto&&... arguments) mutable {
      if (token.expired()) return;
      function(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace twinwarp
